# A look at `state.rank` ends a sharded job that loses a host in another `State`'s run

It is the cost of [an earlier fix](kill-in-evaluation-drops-change.md), and was listed by the model that made it.

**Cause.** A program that knows its rank may change its shard after the other run. A rank that is lost before then never makes that change, and nor does the spare.

**Failed try.** The look was not counted. The job then finished. But so did one that notes its rank before the evaluation, and afterwards adds to rank 1's shard through the array's own name: it ended with 30 for 5030, and no error.
Every process that lives does the same in both programs, so no rule can tell them apart. The error stays.

**Test.** `test_a_look_at_the_rank_before_an_evaluation_does_not_end_it`, which is expected to fail.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
