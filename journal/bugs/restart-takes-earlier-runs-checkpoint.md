# Restarted ranks took an earlier run's checkpoint

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** They made its steps with the later code.

**Cause.** Only the run's first members knew its first step.

**Fix.** The launch's record keeps it.

**Test.** `test_a_checkpoint_from_before_such_a_change_is_refused` in `tests/client/simulation/test_between_runs.py`.
