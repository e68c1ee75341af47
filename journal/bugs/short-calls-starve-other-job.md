# One job's short calls starved another job

Found by a tester, a model that had written none of the code.

**How it showed.** Beside a job with short calls open in 32 groups, another job's call of 3.2 s failed at 28 s.

**Cause.** Brief steps had no window. The other job's window closed on the losses that they caused.

**Fix.** A job's groups with the same hosts share one window for their brief steps, and take turns in it. See [the decision](../every-byte-passes-a-window.md). The call now takes 3.8 to 4.4 s.

**Cost.** As for [the collapse](short-calls-collapse.md).

**Test.** `test_short_calls_leave_another_job_a_share` in `tests/simulated/test_many_groups.py`.
