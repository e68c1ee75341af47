# A new job could be launched on a drained host

Found by a tester, a model that had written none of the code. `drain` had reported no job there, so the operator might have switched the host off.

**Cause.** Only a submit was checked.

**Fix.** A new process on such a host is refused, unless its job is submitted, its launch has spares, or a launch of that job has had the host.

**Not taken.** Refusing every new launch. PyTorch launches again for each process group and each shrink, so a drain would end running jobs.

**Limit.** A job that reuses the name of one that ran on the host counts as that job.

**Test.** `tests/control/test_new_launches.py`.
