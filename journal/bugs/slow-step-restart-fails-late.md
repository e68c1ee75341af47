# A slowed step that a restart cut short at 20 s failed late

Found by a tester, a model that had written none of the code. The errors came 30 to 37 s after the port slowed.

**Cause.** The carried date was moved forward to leave the rerun time to show that it was well.

**Fix.** The date stays. If it is too old for an error to come in time, the rerun is spared, as [any step is](starved-connection-fails-late.md) that has passed its 30 s.

**Test.** `test_a_step_that_was_set_to_finish_keeps_its_date_through_a_restart` in `tests/simulation/test_healing.py`.
