# A signal as a further run began ended the job

A model listed one case after [an earlier fix](signal-in-reform-gets-rank-called-silent.md). Another found on the simulated cluster that one rank is enough, at any time while it waits for its peers.

**How it showed.** A signal's handler raised, and the program repeated its call. The job ended with "lack the shards", with "differs between", or after waiting in vain to join.

**Cause.** The exception counted as the end of a run that the process had not entered, so it asked for the one after. It also forgot its ticket, which may have been admitted.

**Fix.** A repeated call that had yet to enter asks as it did before, with the same ticket. A change that the handler makes to a shard counts as one between the two runs: without that, a rank that was lost then had its change dropped.

**Open.** Only a call with the same `State` as the process's last run counts as repeated.

**Test.** `test_so_do_those_that_are_interrupted_as_a_further_run_admits_them` and the two after it, in `tests/client/simulation/test_missed_runs.py`.

`test_a_run_of_another_state_may_be_repeated_after_a_signal` shows the open case, and is expected to fail. One interrupted rank is enough: it raises `StateError`, and a sharded job then lacks it.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
