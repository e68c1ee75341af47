# A spare left as the members woke from a pause between runs

Found by a tester, a model that had written none of the code.

**How it showed.** The only member's host paused for 12 s. The spare exited with 0, and the job went on with none.

**Cause.** The agent's heartbeat came before its word that the member rests.

**Fix.** Once a lost host is back, its ranks get 3 s to be seen.

**Open.** If only the processes are paused, their agents list none, and the spare still leaves. No fix was tried. `test_a_spare_stays_while_only_the_members_process_is_paused_between_runs` shows it.

**Test.** `test_a_spare_stays_as_the_only_member_wakes_from_a_pause_between_runs` in `tests/client/simulation/test_missed_runs.py`.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
