# A drain between two runs lost the state

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** All ranks raised after the program had set a rate, or the drained rank's own change was lost.

**Cause.** The reform counted copies from the last run, which a change then made untrue.

**Fix.** Until a run's first comparison, ranks report only their own arrays. A host that dies there needed [a further fix](change-to-one-shard-is-dropped.md).

**Test.** `test_a_rate_that_is_set_between_two_runs_outlasts_a_fault_there` in `tests/client/simulation/test_between_runs.py`.
