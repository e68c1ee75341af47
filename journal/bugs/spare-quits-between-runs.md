# A spare quit between two runs

Found by a tester, a model that had written none of the code.

**How it showed.** It got `JobEnded` 20 s after the first run.

**Cause.** It had the limit of a late replacement, which must hear of its job's end within 30 s.

**Fix.** While members live, a spare waits for half of `rejoin_timeout_s`, unless they call `connect` and so wait for it. Some limit must stay, since members may live on after their only run. The cost is that such a job's spares exit later. A replacement in a job without spares keeps the 20 s.

**Test.** `test_a_spare_outlasts_a_long_rest_after_the_first_run` in `tests/client/simulation/test_runs.py`.
