# `apply` of a sharded job can run twice for a step

Found by a tester, a model that had written none of the code.

**How it showed.** A host dies just after a commit, before its new shard is copied. All ranks go back one step.

**Cause.** Only that host's `apply` could make its new shard, so the shard is lost with it, while the others may have applied the step.

**Fix.** None; this is open. The first try leaves no trace in the state, so only effects outside it repeat. Three other ways were thought through, and each is worse. Computing the step again and applying it only on the spare mixes two tries, unless `compute` is deterministic. Copying the update before the commit needs it to be data, but `apply` may read any closure, and a `Job` has no update. Copying before `apply` returns moves the window, and does not close it.

Two ways were later tried in simulation: holding `apply` until the copy exists, and a second commit that confirms the new shard's copy. Each still repeated the step.

No protocol can make the lost rank's `apply` run only once. The survivors see the same whether its host died just before `apply`, or just after it and before sending a byte. In the first case `apply` must run for that shard, so it runs again in the second.

Nor can the survivors be spared, whose repeats the test counts. Some rank is the first to begin a step's `apply`. Let another die at that moment. Its new shard never existed, and the inputs of its `apply` died with it, since they are any objects and variables that `compute` left. So only a new `compute` can lead to that shard, and it may draw other random numbers than those whose results the first rank has applied. A state with shards from both tries is one that no undisturbed run could reach: a token may be in two shards, or in none. So the first rank must undo its try and apply the new one, or the job must end.

That leaves ways in which a program promises more, which would be new features. A tester, a model, named three: replaying the last step's messages to the spare, copying the update, and a hook that runs once a step cannot be undone.

**Test.** `test_no_step_of_a_sharded_job_is_applied_twice` in `tests/client/simulation/test_custody.py`.

**Closed.** It is now [the contract](../one-run.md#apply-may-be-repeated). `test_the_state_has_each_step_once_though_apply_is_repeated` checks the state.
