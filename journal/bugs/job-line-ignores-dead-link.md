# A job's line gave a shorter time while its only trunk was dead

**Found by.** A model tester.

**How it showed.** `status` said 78.6 ms at 1.000 times the bound after a cut, and 209.7 ms before it.

**Cause.** The load on a dead link was divided by infinity.

**Fix.** A job whose schedules cross a dead link has no such line, as the manual says.

**Test.** `test_a_job_whose_schedule_crosses_a_dead_link_has_no_such_figures`.
