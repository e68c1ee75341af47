# Pinning a subgroup's version replaced the job's workload

Found by a tester, a model that had written none of the code. The job had `avoid_links` and no `groups`. Its next launch no longer matched it, and ran on the avoided cable.

**Cause.** Any pinned call became the job's own.

**Fix.** A schedule for some of the job's hosts, or for another call that it is making, is kept beside its own until the next pin or submit. It must keep to the job's limits.

**Cost.** Publishing a schedule for fewer hosts no longer shrinks a job. A submit does.

**Test.** `test_a_subgroups_pin_leaves_the_jobs_workload_and_limits` in `tests/control/test_whole_jobs.py`.
