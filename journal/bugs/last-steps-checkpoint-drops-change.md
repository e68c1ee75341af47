# A checkpoint of a run's last step drops a later change

Found by a tester, a model that had written none of the code.

**How it showed.** By reading, and then in simulation. A checkpoint was saved after a run, the program set a rate, and all hosts restarted in the next run. It went on with the old rate.

**Cause.** A step number cannot tell a checkpoint from before the change from one after it.

**Fix.** The record keeps a digest of each process's state at the run's start. A checkpoint of that step counts only if it matches. One from before a change is still refused, also in a job that changes its state once an epoch, since going on from it would drop that change.

**Test.** `test_a_checkpoint_from_between_two_runs_counts_if_it_has_the_change` in `tests/client/simulation/test_between_runs.py`.
