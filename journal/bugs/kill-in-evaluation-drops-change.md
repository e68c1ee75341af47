# A kill in an evaluation dropped one rank's change

Found by a tester, a model that had written none of the code.

**How it showed.** The job went on from the copy from before the change, with no error.

**Cause.** Only the survivors were asked whether they had touched the state.

**Fix.** As another state's run begins, each process tells the rest whether it has changed a waiting sharded state. `run` then raises. A mere look at `state.rank` still ends such a job, since it may lead to a change after the evaluation.

**Test.** `test_a_change_that_no_spare_can_make_again_ends_the_job` in `tests/client/simulation/test_missed_runs.py`.
