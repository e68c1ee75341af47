# A kill as an exception ends a run fails the job

Found by a tester, a model that had written none of the code.

**How it showed.** One rank had gone on to the next phase, and a slower one was still in `apply`. The first raised `StateError`, though a spare came.

**Cause.** The slower rank had yet to start its copies, so the last step may have to be made again. The first rank has by then left that code, and may have changed its state.

**Fix.** **Open.** Holding the exception until all ranks have met it would delay every error that is one rank's alone. That was not built.

**Test.** `test_a_host_may_die_while_only_some_ranks_have_met_the_exception_that_ends_a_run` in `tests/client/simulation/test_between_runs.py`.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
