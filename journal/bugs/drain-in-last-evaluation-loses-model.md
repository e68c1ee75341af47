# A drain in the last evaluation lost the model

Found by a tester, a model that had written none of the code.

**How it showed.** A job of one host exited with 0, and nobody saved its model.

**Cause.** Only the running `State` is handed over.

**Fix.** The drain of a job of one host was undone. In a larger job the moved rank still ends without the first state, which is open.

**Test.** `test_a_drain_in_the_last_evaluation_leaves_rank_0_with_the_model` in `tests/client/simulation/test_missed_runs.py`.
