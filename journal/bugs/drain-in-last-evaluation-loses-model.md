# A drain in the last evaluation lost the model

Found by a tester, a model that had written none of the code.

**How it showed.** A job of one host exited with 0, and nobody saved its model.

**Cause.** Only the running `State` is handed over.

**Fix.** A drain moves no rank while a member holds a `State` that it ran before the running one.

**Cost.** A program that keeps an earlier `State` through a long run is not drained in it. Rank 0 logs why.

**Open.** A later `State` holds a drain up only [if it is sharded](drain-drops-later-sharded-state.md). Nor can anything hold up a host's death. The replicated case of `test_a_drain_in_the_last_training_leaves_rank_0_with_the_scores` shows the first.

One try let every other `State` hold a drain up. It passed that test, and failed `test_a_drain_does_not_wait_for_every_other_state`, whose program makes the same calls: a job that keeps its last scores would never move.
Another try [gave the spare the waiting `State`](spare-lacks-waiting-state.md), and was undone too.

**Test.** `test_a_drain_in_the_last_evaluation_leaves_rank_0_with_the_model` in `tests/client/simulation/test_missed_runs.py`. Two tests had demanded `StateError` after a drain in an evaluation. They now demand the right values, and one demands that error after a pause instead.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
