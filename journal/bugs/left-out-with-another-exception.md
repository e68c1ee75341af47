# A host that was left out after another class of exception cannot come back

A model listed it as it worked on earlier fixes, and another showed it on the simulated cluster. It raised `StateError`, and the others finished.

**Cause.** It cannot tell whether its next call repeats the run or begins the next, so it refuses to guess.

**Fix.** Open. None was tried.

**Test.** `test_a_host_that_was_left_out_may_have_ended_its_run_with_another_exception`, which is expected to fail.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
