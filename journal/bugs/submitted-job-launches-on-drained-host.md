# Any submitted job could launch on a drained host

Found by a tester, a model that had written none of the code.

**How it showed.** The launch ran on a host that its job had never had, and a submit there then succeeded too.

**Cause.** The check of a launch let every submitted job pass.

**Fix.** It asks for the job's hosts, as the check of a submit does.

**Cost.** None.

**Test.** `test_a_submitted_job_launches_only_on_drained_hosts_that_it_has` in `tests/client/test_replacements.py`.
