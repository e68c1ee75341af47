# `join(math.inf)` broke a healthy group

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**Cause.** A queue refuses a timeout of over about 9e9 s, and its `OverflowError` was taken for an interruption.

**Fix.** `client/session/bell.py` waits for 1e9 s at most.

**Test.** `test_a_join_may_wait_for_ever` in `tests/client/simulation/test_lost_agent.py`.
