# A signal that has long been handled delays a resume

Found by a tester, a model that had written none of the code. The first form of [the rules of a `Job`](../job-rules.md) brought it, and no release has it.

**How it showed.** A host was killed while rank 0, whose handler had returned, worked alone for 50 s. The job resumed only after that work.

**Cause.** After any recent signal the supervisor waited for the worker's next report.

**Fix.** It waits 10 s at most, since the next worker handles the signal again. Only after a signal that asks the process to end does it wait longer, since there may be no next worker.

**Cost.** A longer handler is cut short by a failure, and run again.

**Test.** `test_a_handled_signal_does_not_make_a_resume_wait_for_the_whole_step` in `tests/torch_backend/job/test_effects.py`.
