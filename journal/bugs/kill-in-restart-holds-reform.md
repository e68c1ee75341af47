# An agent that was killed during another's restart held up the reform

A tester, which was a model that had written none of the code, found it. It was a regression.

**How it showed.** Going on took 25 s, where 0.3.0 took 5.6.

**Cause.** A resuming rank with no agent kept sending signs of life, and dropped the answers that would have told it to stop.

**Fix.** It reads them as it does any other answer (`client/session/joining.py`). On a testbed, going on takes 7.2 s from the kill.

**Test.** `test_an_agent_that_is_killed_during_a_restart_does_not_hold_up_the_reform` in `tests/client/simulation/test_resuming.py`.
