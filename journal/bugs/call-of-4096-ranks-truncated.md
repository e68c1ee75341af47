# A process with 4,096 ranks could not make a call with counts

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**Cause.** The call's message to the agent passed 128 KiB, and was cut short.

**Fix.** It may have 200 KiB, which a socket's default buffer takes. A longer one is refused with the number of ranks that fit.

**Test.** `tests/client/test_many_ranks.py`.
