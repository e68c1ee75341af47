# A pause that began during a restart counted from the restart's beginning

Found by the model that made [the fix](fault-during-restart.md) of which it was a cost. A pause that began 14 s into a restart failed a step 3 s later.

**Cause.** A host that is silent as a generation forms may have been cut off since the restart began, and had only what was left of 20 s from then.

**Fix.** It has all that is left of the 30 s. After a long restart they count from when the resumption last found the hosts in reach.

**No rule keeps both promises** for the host whose agent was away. Nothing could test its links meanwhile, so a cut at the start and a pause at the very end look alike.
Its silence still counts from the restart's beginning, as does the root's on that host. That fails a pause only if restart and pause last over 25 s together.

**Tests.** `test_a_pause_that_begins_late_in_a_restart_costs_no_error` and the three after it, in `tests/simulation/test_one_deadline.py`. The last is expected to fail.
