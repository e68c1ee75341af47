# A replacement in a second `run` was told that the job had ended

Found by a tester, a model that had written none of the code.

**How it showed.** The sharded job that waited for it then gave up.

**Cause.** Each process counted runs itself, so a new one asked for the first.

**Fix.** The controllers count them. A run that the job has left behind returns with no state. See [custody](../custody.md).

**Test.** `test_a_lost_rank_is_replaced_in_any_run_and_between_two` in `tests/client/simulation/test_runs.py`.
