# A spare that started after its job's end ran the job by itself

A tester, which was a model that had written none of the code, found it before release.

**Cause.** A process that knew only a launch's id was looked up among the running launches. A spare from another allocation may leave the queue after the job has ended.
It then found none, and became a launch of its own size, whose rank 0 could overwrite the job's checkpoints.

**Fix.** The stored records say which launch has an id. Another size under an ended launch's id raises `InputError`.
A first fix let it exit with 0, as other spares do. But a new launch that reuses the id looks the same, and would have trained nothing in silence.

**Test.** `test_a_spare_that_starts_after_the_end_does_not_run_the_job_by_itself` in `tests/recovery/test_moves.py`.
