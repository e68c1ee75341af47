# After an earlier replan, `schedule rollback JOB` pinned too old a version

Found by a tester, a model, in the first fix for [a skipped version](rollback-skips-a-version.md).

**Cause.** That fix worked the previous version out from the history, which a replan does not enter.

**Fix.** The job's record notes the version that it had at each change.

**Test.** `test_a_rollback_returns_to_what_the_job_had_before_the_last_change` in `tests/control/test_late_requests.py`.
