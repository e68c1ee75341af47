# An interrupted spare lost count of the runs

Found by a tester, a model that had written none of the code.

**How it showed.** A signal's handler raised on a spare that waited behind a further run, and it repeated its call. It could not take a rank later, and the job ended.

**Cause.** The call had been counted before that wait, so its repeat counted as the next run.

**Fix.** A call with the same `State` and `steps` counts as that one again. With no `steps` the two cannot be told apart, and it still counts as the next.

**Test.** `test_a_spare_that_is_interrupted_behind_a_further_run_keeps_count` in `tests/client/simulation/test_missed_runs.py`.
