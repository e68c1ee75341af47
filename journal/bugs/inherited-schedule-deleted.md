# A new subgroup waited for a schedule that had been deleted

Found by a tester, a model that had written none of the code, in a recorded run of faults. A first message failed after 28 s with `could not fetch it`, with no fault in force.

**Cause.** Its route inherited the direct schedule of an old subgroup. The controllers had collected that version 9 s before, and one host did not hold it. The root held back
the route's own schedules until the inherited one was active.

**Fix.** If the inherited schedule is still not active after 5 s, and a controller has answered, the root gives it up and takes the group's own.

**Test.** `test_a_subgroup_goes_on_though_the_schedule_that_it_inherits_has_been_deleted` in `tests/simulation/test_direct.py`.
