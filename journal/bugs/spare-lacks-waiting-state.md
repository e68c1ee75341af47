# No process ended as rank 0 of a State that had waited

Found by a model, as it worked on [an earlier bug](drain-in-last-evaluation-loses-model.md).

**How it showed.** Rank 0's host was killed in the last evaluation, or drained in the last training. The job exited with 0, and nobody saved the other `State`.

**Cause.** A spare got only the running `State`.

**Fix.** `client/waiting.py` copies the waiting replicated states to it. The evidence is that every rank showed the same digest in this run, and that no holder's has changed. The copy gets no number, so a further run does not trust what the spare's program does to it.

**Cost.** One more short call in each generation of a program that holds such a state. A spare's admission also hashes and copies it. The spare now runs code under `if state.rank == 0` that it used to skip, without the variables that steps set.
A change that only the lost rank made to a waiting state, from within another's run, is not seen: the spare gets the others' values.

**Open.** With no such evidence, or for a sharded state, `state.rank` stays -1. `test_some_process_ends_as_rank_0_of_a_state_that_only_rank_0_had_changed` shows a case whose values died with their host, so that only an error could help.
None was added. The library learns that the results are wanted only when the program reads `state.rank`, and the manual tells every program to read it, also one that will run that state again.

**Test.** `tests/client/simulation/test_waiting_states.py`, and the replicated case of `test_a_drain_in_the_last_training_leaves_rank_0_with_the_scores`.
