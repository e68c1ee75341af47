# Two orderly restarts that overlap fail a call

**Open.** Found by a tester, a model that had written none of the code. One agent was away from 0 to 14 s, and another from 12 to 27 s.
Calls failed at 24 s. 0.3.0 has it too.

**Cause.** A rank with no agent drops the answer to its request for time, so it times the second absence from the first.

**To try.** No fix has been tried. Read `silent_s` from that answer too.

**Test.** `test_two_restarts_that_overlap_fail_no_call` in `tests/client/simulation/test_open_bugs.py`, which is expected to fail.
