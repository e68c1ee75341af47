# A second `run` needed a rank that the first had lost

Found by a tester, a model that had written none of the code.

**How it showed.** Three survivors raised "rank 3 of 4 did not connect".

**Cause.** Each `run` was a new launch, which needs all ranks.

**Fix.** The next run is a reform of the last. See [custody](../custody.md).

**Test.** `test_a_later_run_goes_on_without_a_lost_rank` in `tests/client/simulation/test_runs.py`.
