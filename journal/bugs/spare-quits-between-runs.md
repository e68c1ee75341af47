# A spare quit between two runs

Found by a tester, a model that had written none of the code.

**How it showed.** It got `JobEnded` 20 s after the first run.

**Cause.** It had the limit of a late replacement, which must hear of its job's end within 30 s.

**Fix.** None; this is open. In one try a spare waited for half of `rejoin_timeout_s`. It then heard of a finished job's end after 151 s, which broke the 30 s of `late_ranks_told`, so that was undone. Members that live on look the same whether or not another run will come. `test_a_spare_hears_of_the_end_within_30_s_though_the_members_live_on` now holds the limit.

No rule can pass both tests. For 40 s after the first run their programs do the same, and one demands that the spare has ended by then, the other that it has not.

**Test.** `test_a_spare_outlasts_a_long_rest_after_the_first_run` in `tests/client/simulation/test_runs.py`.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
