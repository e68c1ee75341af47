# A second `run` loaded the checkpoint over a later state

Found by a tester, a model that had written none of the code.

**How it showed.** With no fault, the second phase made five steps again with its own code, and ended with 10010 for 5015.

**Cause.** Each `run` was a new launch, whose first generation always called `restore`.

**Fix.** A launch's runs are generations of one group, and `restore` is called only if no state is held. See [custody](../custody.md).

**Test.** `test_a_later_run_goes_on_from_the_state_and_not_from_a_checkpoint` in `tests/client/simulation/test_runs.py`.
