# A rollback gave another job only a submit's first group

Found by a tester, a model that had written none of the code. With no job named, a removed job's version also came back with one group, under the name of another removed job.

**Cause.** The list of groups was looked up under the named job alone. With no name, the version went to the job that it was first planned for.

**Fix.** A job that has not had the version takes the list of those that have, and is refused if their lists differ. Removed jobs' lists count in deciding whose version it is.

**Cost.** `--job` is needed if several removed jobs were given the version, or a removed job and a present one with other groups.

**Tests.** `test_another_job_gets_all_the_groups_of_a_printed_version`, and the one after it, in `tests/control/test_printed_versions.py`.
