# No process ended as rank 0 of a State that had waited

Found by a model, as it worked on [an earlier bug](drain-in-last-evaluation-loses-model.md).

**How it showed.** Rank 0's host was killed in the last evaluation, or drained in the last training. The job exited with 0, and nobody saved the other `State`.

**Cause.** A spare gets only the running `State`.

**Failed try.** The waiting replicated states were copied to the spare, if every rank had shown the same digest in this run and no holder's had changed since. A tester, also a model, then showed three new faults on real processes:

- After a drain or a pause, the spare and the former holder were both rank 0 of the waiting state. Both wrote the report, one with none of the losses.
- A change that only the lost rank had made, from within another state's run, was not seen. The spare saved the others' values as rank 0's, and exited with 0.
- The spare ran code under `if state.rank == 0` without the variables that steps set. It raised, and that ended a job which used to finish.

A wrong file is worse than none, so it was undone.

**Open.** The spare's `state.rank` stays -1, and the ranks that stayed keep their values. No error was added. The library learns that the results are wanted only when the program reads `state.rank`, and the manual tells every program to read it, also one that will run that state again.

**Test.** `test_a_loss_in_the_last_evaluation_leaves_rank_0_with_the_model` in `tests/client/simulation/test_waiting_states.py`, and the replicated case of `test_a_drain_in_the_last_training_leaves_rank_0_with_the_scores`, are expected to fail. That file's other tests show the first two faults of the try.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
