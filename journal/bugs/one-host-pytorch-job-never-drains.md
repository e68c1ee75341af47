# A PyTorch Job on one host does not move to its spare

Found by a tester, a model that had written none of the code.

**How it showed.** It stayed on a drained host to its end, with no warning.

**Cause.** [The fix for `run`](one-host-job-never-drains.md) has the spare join under other ranks first. A `Job` builds its process group and its model for the ranks that it first gets, so its spare may not.

**Open.** No fix has been tried.

**Test.** `test_a_drain_moves_a_job_of_one_host_whose_processes_keep_their_ranks` in `tests/client/simulation/test_open_run_bugs.py`.

**Closed as a stated limit.** [No job of one host moves](../one-run.md#a-job-of-one-host-stays-through-a-drain), and the manual and `drain` say so.
