# A job could take a drained or missing host that was in none of its groups

Found by a tester, a model that had written none of the code. Once a rollback had given a job a host that the topology lacked, every `topology apply` was refused.

**Cause.** Submits and pins checked only the hosts of each group.

**Fix.** The same check covers the job's other hosts.

**Test.** `test_a_host_in_no_group_is_checked_like_any_other` in `tests/control/test_printed_versions.py`.
