# The State of a warm-up holds up a drain

Found by a tester, a model that had written none of the code.

**How it showed.** A program kept the `State` of a short first run, over the same arrays as its second. Its job stayed on a drained host to the end.

**Cause.** Since [an earlier fix](drain-in-last-evaluation-loses-model.md), a drain waits while the program holds an earlier `State`.

**Open.** That fix stays, since the bug before it lost a model. A warm-up and its training make the same calls as a training and its evaluation. Shared arrays were exempt at first, but the spare then has no rank in the earlier `State`, so a program that saves it on rank 0 saves nothing.

**Test.** `test_a_drain_moves_a_job_that_has_kept_the_state_of_its_warm_up` in `tests/client/simulation/test_open_run_bugs.py`.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
