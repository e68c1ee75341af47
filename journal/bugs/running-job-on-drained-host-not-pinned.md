# A running job could not be pinned while one of its hosts was drained

A tester, which is a model, gave this as a lead.

**Cause.** Only a submitted workload counted as having the host.

**Fix.** Running groups count too.

**Test.** `test_a_job_that_only_runs_can_be_shown_and_pinned_on_a_drained_host` in `tests/control/test_whole_jobs.py`.
