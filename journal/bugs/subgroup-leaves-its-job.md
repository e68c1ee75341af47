# A launch's subgroups were given to other jobs

Found by a tester, a model that had written none of the code. One ran on an unrelated job's pinned schedule.

**Cause.** Each group was matched to a job by its own hosts.

**Fix.** Groups are matched by their launch's first and latest shape, which their records keep. A subgroup's report carries it, since a large group is
unknown until it calls.

**Test.** `test_every_schedule_of_a_launch_keeps_to_its_jobs_limits` in `tests/control/test_fitting.py`.
