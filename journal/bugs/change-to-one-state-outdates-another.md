# A change to one sharded state can end the job when another runs again

A model listed it as it worked on earlier fixes, and another showed it on the simulated cluster. The change came before a third state's run, and a host was lost long after it.

**Cause.** `Bystanders.note_change` marks every sharded state that waits, and not only the one that was changed.

**Fix.** Open. None was tried.

**Test.** `test_a_loss_after_a_change_to_one_of_two_sharded_states_costs_only_time`, which is expected to fail.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
