# A spare was refused after a run that had stopped early

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** Its `steps=state.step + N` differed.

**Cause.** It never learned at which step an exception had ended that run.

**Fix.** The launch's record keeps those steps.

**Test.** `test_a_spare_follows_a_run_that_an_exception_has_ended` in `tests/client/simulation/test_between_runs.py`.
