# `topology apply` dropped a job's host that was in no planned group

Found by a tester, a model that had written none of the code.

**Cause.** A job with groups kept only a hash of all its hosts. Of a dispatch with `hosts_per_group`, `job submit` sent only the first group.

**Fix.** The job lists its other hosts, and `job submit` sends every group of the dispatch. A running group that has asked for no schedule counts too.

**Limit.** A job that 0.5.0 stored has that list only after its next submit.

**Test.** `test_every_host_of_a_submitted_job_is_kept` in `tests/control/test_new_topologies.py`.
