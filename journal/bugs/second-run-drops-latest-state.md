# A second `run` went on from the step at which its ranks had moved

Found by a tester, a model that had written none of the code.

**How it showed.** Both ranks moved to spares at step 64, and the run ended at 200. A second launch began at 64, and did not call `restore`.

**Cause.** The first hosts began the second launch too, and their outdated `State`s counted.

**Fix.** A `State` that its job has gone on without counts as lost. So does that of a process which only ever waited.

**Cost.** With no other holder and no `restore`, the second launch raises `StateError`.

**Test.** `test_a_second_run_never_goes_on_from_states_that_the_first_left_behind` in `tests/client/simulation/test_rank_and_state.py`.
