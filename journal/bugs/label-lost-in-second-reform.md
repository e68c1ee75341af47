# A second reform dropped a fallback's label

Found in [the last check](../last-check.md), by a model that had written none of the code.

**Cause.** A generation that had lost nobody inherited the direct schedule of the one before, and did not ask whether that had been made for a larger group.

**Fix.** The direct schedules of all larger predecessors count as outdated. A host remembers 32 ended groups of a launch.

**Test.** `test_the_old_direct_schedule_is_still_labelled_after_a_reform_that_loses_nobody`.
