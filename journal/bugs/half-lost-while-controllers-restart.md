# A job that loses half of its hosts while most controllers restart must be launched again

**Open.** Found by the check of paired faults, which a model wrote and ran. 0.6.0 goes on.

**How it showed.** Two of three controllers were killed, and then two of a job's four hosts. Two spares waited, and living ranks held every shard, but the reform was refused for good.

**Cause.** The controllers cannot tell their restart from a rollback of their disks, before which the missing half may have gone on alone.

**Fix.** None. [The ways that were considered](../one-run.md#300-faults-on-real-processes) each cost more, or let a launch go on twice.

**Test.** One case of `test_a_job_outlives_hosts_that_die_while_the_controllers_restart` in `tests/client/simulation/test_all_ranks.py`, which is expected to fail.
