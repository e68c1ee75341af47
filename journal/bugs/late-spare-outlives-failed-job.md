# A late spare outlived its failed job

Found by a tester, a model that had written none of the code.

**How it showed.** It came to `Job()` 8 s after all ranks had raised, and waited on.

**Cause.** A process that had never seen its launch alive waited for its whole arrival timeout, which is 30 minutes under PyTorch.

**Fix.** A spare waits 30 s for such a launch.

**Test.** `test_a_spare_that_comes_after_its_job_has_failed_raises` in `tests/client/simulation/test_custody.py`.
