# `job submit` refused a workload whose first group is a dispatch

Found by a tester, a model that had written none of the code.

**Cause.** The leader checked a call among all of the job's hosts, which a job with groups never makes. The command had filled it in from the first group.

**Fix.** With groups, the leader ignores that call, and a request may leave it out.

**Test.** `test_a_request_with_groups_needs_no_call_of_its_own` in `tests/control/test_whole_jobs.py`.
