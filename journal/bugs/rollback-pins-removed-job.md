# A rollback brought back a removed job, and left the live one as it was

Found by a tester, a model that had written none of the code. It is the twin of [the same in `publish`](publish-pins-removed-job.md).

**Cause.** Jobs with the same workload get one version, whose record names only the first.

**Fix.** The version goes to the job that has it in its history, or else to the one with that very workload.

**Cost.** If several jobs have had it, the command is refused until `--job` names one.

**Test.** `test_a_version_goes_back_to_the_job_that_has_had_it` in `tests/control/test_rollback.py`.
