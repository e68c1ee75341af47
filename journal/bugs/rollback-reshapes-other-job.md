# A removed job's version reshaped another job

Found by a tester, a model that had written none of the code. It was a regression of [choosing a rollback's job](rollback-pins-removed-job.md).

**Cause.** With no history to go by, the version went to any job on the same ranks, whatever its size or limits.

**Fix.** Only a job with the very same workload is chosen. Otherwise the removed job comes back, as it did before.

**Test.** `test_a_removed_jobs_version_does_not_reshape_another_on_its_hosts` in `tests/control/test_rollback.py`.
