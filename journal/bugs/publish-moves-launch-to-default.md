# A publish with no `--job` took a running launch from its job

Found by a tester, a model that had written none of the code. An all-gather for exactly an all-to-all job's hosts made a job `default`, which the launch then joined.

**Cause.** The job on its hosts also had to have its collective.

**Fix.** The collective only decides among several such jobs.

**Test.** `test_any_collective_on_a_jobs_hosts_is_published_for_that_job` in `tests/control/test_whole_jobs.py`.
