# A drain during an evaluation dropped a change

Found by a tester, a model that had written none of the code.

**How it showed.** The members set a rate from the evaluation's result. The drained host had missed that, and was taken back with its old shard.

**Cause.** Only the skipped run's state was marked as missed.

**Fix.** A process that has missed a run gives up each part that others have changed and it has not. A replicated part then comes from them, and the loss of a shard raises `StateError`.

**Test.** `test_a_change_that_a_rank_missed_during_another_states_run_is_not_dropped` in `tests/client/simulation/test_between_runs.py`.
