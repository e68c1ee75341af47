# `job list` marked every schedule of a pinned job as pinned

Found by a tester, a model that had written none of the code. The mark was the job's, so its subgroups' rows had it too. It now goes with the pinned version.

**Test.** `test_only_the_pinned_one_of_a_jobs_schedules_is_listed_as_pinned` in `tests/control/test_rollback.py`.
