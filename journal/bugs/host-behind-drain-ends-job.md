# A host behind a drained cable ended the job

Found by a tester, a model that had written none of the code.

**How it showed.** It was admitted, and every step then failed with "no schedule".

**Cause.** Admission never asked whether a schedule could reach the host.

**Fix.** An outsider waits while drains or `avoid_links` leave it no path to the members.

**Test.** `test_a_spare_that_no_schedule_can_reach_is_passed_over` in `tests/client/simulation/test_custody.py`.
