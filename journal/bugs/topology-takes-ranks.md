# `topology apply` gave a host fewer ranks than a job had there

A tester, which is a model, gave this as a lead.

**Cause.** It only required the host to have some.

**Fix.** It compares the numbers.

**Test.** `test_a_host_keeps_as_many_ranks_as_a_job_has_there` in `tests/control/test_new_topologies.py`.
