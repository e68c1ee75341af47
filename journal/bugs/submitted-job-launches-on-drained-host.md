# Any submitted job could launch on a drained host

Found by a tester, a model that had written none of the code.

**How it showed.** The launch ran on a host that its job had never had, and a submit there then succeeded too.

**Cause.** The check of a launch let every submitted job pass.

**Fix.** It asks for the job's hosts, as the check of a submit does.

**Cost.** None.

**Test.** `test_only_a_job_that_has_had_a_drained_host_may_launch_there` in `tests/control/test_new_launches.py`.
