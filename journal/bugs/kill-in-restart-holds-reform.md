# An agent that is killed during another's restart holds up the reform

**Open.** Found by a tester, a model that had written none of the code. Going on took 25 s, where 0.3.0 took 5.6. No fix has been tried.

**Cause.** A resuming rank with no agent keeps sending signs of life, and drops the answers that would tell it to stop. [Overlapping
restarts](overlapping-restarts-fail.md) fail for the same reason.

**Test.** `test_an_agent_that_is_killed_during_a_restart_does_not_hold_up_the_reform` in `tests/client/simulation/test_open_bugs.py`, which
is expected to fail.
