# Two orderly restarts that overlapped failed a call

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** One agent was away from 0 to 14 s, and another from 12 to 27 s. Calls failed at 24 s.

**Cause.** A rank with no agent dropped the answer to its request for time, so it timed the second absence from the first.

**Fix.** It reads that answer, as for [a kill during a restart](kill-in-restart-holds-reform.md).

**Test.** `test_two_restarts_that_overlap_fail_no_call` in `tests/client/simulation/test_resuming.py`.
