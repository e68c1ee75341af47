# Closing a subgroup hid its failed call

Found by a tester, a model that had written none of the code. The next call summed its -1s, and succeeded on all ranks.

**Cause.** `close()` raises nothing, and forgot the failure.

**Fix.** A failure that has not raised outlives its group, until it has failed one later call, or until a reform. The last 1,024 are kept.

**Test.** `test_closing_a_group_does_not_hide_its_failed_call` in `tests/client/test_hazards.py`.
