# A drain in the last evaluation lost the model

Found by a tester, a model that had written none of the code.

**How it showed.** A job of one host exited with 0, and nobody saved its model.

**Cause.** Only the running `State` is handed over.

**Fix.** A drain moves no rank while a member holds a `State` that it ran before the running one.

**Cost.** A program that keeps an earlier `State` through a long run is not drained in it. Rank 0 logs why.

**Open.** A later `State` does not hold a drain up, since a job that keeps its last scores would then never move. Nor can anything hold up a host's death. `test_a_drain_in_the_last_training_leaves_rank_0_with_the_scores` shows the first.

**Test.** `test_a_drain_in_the_last_evaluation_leaves_rank_0_with_the_model` in `tests/client/simulation/test_missed_runs.py`. Two tests had demanded `StateError` after a drain in an evaluation. They now demand the right values, and one demands that error after a pause instead.
