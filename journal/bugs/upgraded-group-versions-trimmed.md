# After an upgrade, the leader deleted versions that 0.5.0 had given to groups

Found by a tester, a model that had written none of the code. The job had been resubmitted without groups before the upgrade.

**Cause.** 0.5.0 marked only a submit's first group as given out. The migration marked the others only for jobs that it could tell had had groups.

**Fix.** The migration marks every plan of an earlier release, once, whether or not its job is still there.

A rollback to the same job's first version returned one group, as did one to a removed job's. Both are now refused: a version may have had groups
if its job has a plan on hosts that none of its known workloads cover, or has further plans and a workload on more hosts.

**Cost.** The earlier release's replans, which are 256 and those in use, stay until they are collected. A plain job that grew, and whose launches made other calls,
must be submitted again in place of a rollback across the upgrade.

**Test.** `test_the_groups_that_a_job_no_longer_had_keep_their_versions` in `tests/fixtures/test_earlier_groups.py`.
