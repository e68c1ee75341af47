# `job show` could not find a job with braces in its name

A tester, which is a model, gave this as a lead.

**Cause.** The HTTP router's default pattern leaves braces out.

**Fix.** Routes take any name.

**Test.** `test_a_job_that_only_runs_can_be_shown_and_pinned_on_a_drained_host` in `tests/control/test_whole_jobs.py`.
