# A new State cannot be run after a StateError

A tester, which is a model, found it on real processes, also in 0.5.0. The ranks begin with different arrays, catch the `StateError`, and call `run` with a new `State`. That raises "the ranks that are left lack the whole state". Mending the first `State` and running it again works.

**Cause.** Timeweave's own errors do not end a run, so the next call goes back into it. A new `State`'s arrays count only in a run's first generation.

**Fix.** Open. None was tried. Only an error that every rank raises may end the run, and some `StateError`s are one rank's. Counting new arrays after any of them could start a job afresh that has lost its state.

**Test.** `test_a_new_state_may_be_run_after_a_state_error_on_every_rank`, which is expected to fail.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
