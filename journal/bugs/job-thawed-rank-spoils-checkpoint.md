# A rank that wakes from a freeze spoils a later checkpoint

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** Rank 0's host froze in a save, and a spare took over. On waking, the old worker renamed step 10 over step 20. With numbered files, it opened a whole one again and was killed in mid-write.

**Cause.** The worker woke together with its supervisor, which then took seconds to hear that it was out.

**Fix.** A guard process keeps putting off a kernel timer that would kill it, and the guard's death makes the kernel kill the worker. So a worker that is frozen for `silence_s` is dead before it can wake. The manual's and the example's saves also never write to a whole checkpoint. That covers what no timer can: `run`, whose program has no supervisor, a virtual machine whose clock stood still, and a write that was already on its way to a file server.

**Cost.** One small process for each rank. A job that is suspended as a whole for `silence_s` makes a resume.

**Test.** `test_a_frozen_worker_does_not_wake_once_the_job_has_gone_on` in `tests/torch_backend/job/test_effects.py`.
