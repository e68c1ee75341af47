# If every member died between two runs, a spare was told that the job had ended

A model listed it as it worked on earlier fixes, and another showed it on the simulated cluster. It got `SpareUnused`, and so exited with 0. So it did if all members only paused there, and the job then lacked its spare.

**Cause.** A spare that saw no member rest or begin another run took that for the end.

**Fix.** If no member has finished, and the agent of one is silent or has crashed, the spare waits for `rejoin_timeout_s`, and then raises. It raises at once if a member's program [has failed](exit-status-taken-for-finished.md).

**Open.** If the members' processes are killed and their agents live, the spare still exits with 0. That looks like a program that ends with `os._exit`, or whose parent ends it, as a `multiprocessing.Pool` does. An error there would hit jobs that ended well. `test_a_spare_is_not_told_of_an_end_if_every_member_is_killed_between_two_runs` shows it.

**Test.** `test_a_spare_is_not_told_of_an_end_if_every_member_dies_between_two_runs` and `test_nor_if_they_all_pause_there`, in `tests/client/simulation/test_between_runs.py`.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
