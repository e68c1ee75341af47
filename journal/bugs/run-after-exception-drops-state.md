# A `run` after an exception dropped the state

Found by a tester, a model that had written none of the code.

**How it showed.** `StopIteration` ended an epoch on all ranks, and the next `run` raised `StateError`.

**Cause.** The ranks joined as new processes, and so were taken for replacements.

**Fix.** They ask as members, with what they hold. My first version then let a sharded job go back one step across the two runs, and make it with the wrong code. So a run that an exception ends finishes its copies, and the next never goes below its start. See [custody](../custody.md).

**Test.** `test_a_lost_rank_is_replaced_in_any_run_and_between_two` in `tests/client/simulation/test_runs.py`.
