# A new launch of several runs cannot resume from a later run's checkpoint

A tester, which is a model, found it on real processes, also in 0.5.0. A program calls `run` once for each epoch of 5 steps, and is launched anew with a checkpoint of step 12. Every rank raises `StateError`: "the state is at step 12, but this rank stops at 5".

**Cause.** A new launch begins in its first run, whose `restore` loads the latest checkpoint. Processes that are started again with the old launch's id are told which run the job is in, and do resume.

**Fix.** Open. None was tried. If that run returned with the later state, the program would do to it again what it does between runs, such as halving a rate, with no error. The earlier runs must return with no state on every rank, and the controllers must count them.

**Test.** `test_a_new_launch_of_several_runs_resumes_from_a_later_runs_checkpoint`, which is expected to fail.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
