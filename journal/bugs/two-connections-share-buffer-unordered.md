# Calls of two connections on one buffer ran unordered

Found by a tester, a model that had written none of the code. The second summed zeros, and succeeded.

**Cause.** Each `connect()` had its own table of open calls.

**Fix.** There is one for each process.

**Test.** `test_a_call_waits_for_one_of_another_connection` in `tests/client/test_hazards.py`.

**Failed try.** At first a program that aborted, connected again and reused its arrays failed for ever; an existing test showed it. A new
`connect()` now disregards calls that have already failed.
