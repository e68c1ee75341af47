# A spare ran the first phase's code

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** It ended with 6023 for 24005.

**Cause.** Equal `steps` after an exception counted as another try at the same run.

**Fix.** `compute` and `apply` must be the same too. A rank that alone goes on to other code raises.

**Test.** `test_a_spare_follows_a_run_that_an_exception_has_ended` in `tests/client/simulation/test_between_runs.py`.
