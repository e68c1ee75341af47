# A host lost during another's restart was reported late

Found by a tester, a model that had written none of the code. The error came 34 s after the root was cut off.

**Cause.** The next generation counted each host as heard when it formed.

**Fix.** A host that has been silent since then is [dated from before the restart](slow-step-then-restart.md). It still gets 3.5 s to answer.

**Costs.** [A pause that begins during a restart](pause-during-restart.md) could count from the restart's beginning.

**Test.** `test_a_host_that_is_cut_off_during_a_restart_is_timed_from_then` in `tests/simulation/test_one_deadline.py`.
