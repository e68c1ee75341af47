# Two jobs replanned one group in turns, without end

Found by a tester, a model that had written none of the code. Both jobs were planned as flows, and had one reduce-scatter group in common.

**Cause.** The group's schedule held no sums, so both jobs got the same version though they offered it different parts of the relay buffers. Its one record kept the last job's offer, and the other job then saw room to grow.

**Fix.** The record of a version that takes no room keeps the largest offer on each host for which that version came out.

**Test.** `test_two_jobs_with_other_rooms_for_one_schedule_do_not_replan_it_in_turns`. Two simpler pairs of jobs did not show the bug, so it has the tester's groups.
