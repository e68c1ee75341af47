# A freeze between two runs stalls a sharded job

Found by a tester, a model that had written none of the code.

**How it showed.** No step was made for 70 s, though the frozen host's shard had a copy and a spare waited. A replicated job waited for its whole arrival timeout.

**Cause.** Between runs every absent member was taken for alive, and no copies were offered to the reform.

**Fix.** A member whose agent has been silent for 20 s is not awaited. Nor is a shard that a spare can make again.

**Test.** `test_the_process_that_takes_a_rank_there_makes_its_changes_once` in `tests/client/simulation/test_between_runs.py`.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
