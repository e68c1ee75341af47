# A drain dropped the shards of a later State

Found by a model, as it worked on [an earlier bug](drain-in-last-evaluation-loses-model.md).

**How it showed.** A program trained one `State` and evaluated with a sharded one, in turn. After a drain in training, the next evaluation raised `StateError`. If none followed, no process ended with the drained rank's scores.

**Cause.** Only a `State` that had run before the running one held a drain up, though a spare gets no other `State` at all.

**Fix.** Any other sharded `State` that the program still holds does so too.

**Cost.** Such a job is not drained until it drops that `State`, and rank 0 logs why. One that never read or wrote it between runs could move before.

**Open.** A tester saw that a job which makes a new sharded `State` after a rank has moved still ends, since its arrays may be those of either rank. No fix was tried. `test_nor_one_that_makes_its_sharded_scores_only_after_the_drain` shows it.

**Test.** `test_a_drain_in_training_does_not_end_a_job_with_sharded_scores`, and the sharded case of `test_a_drain_in_the_last_training_leaves_rank_0_with_the_scores`, in `tests/client/simulation/test_missed_runs.py`.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
