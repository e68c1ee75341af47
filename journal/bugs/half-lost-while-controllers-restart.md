# A job that loses half of its hosts while most controllers restart must be launched again

**Fixed for hosts that crash and come back. Open for hosts that lose power or stay away.** Found by the check of paired faults, which a model wrote and ran. 0.6.0 goes on if the hosts come back.

**How it showed.** Two of three controllers were killed, and then two of a job's four hosts. Two spares waited, and living ranks held every shard, but the reform was refused for good.

**Cause.** The controllers cannot tell their restart from a rollback of their disks, before which the missing half may have gone on alone.

**Fix, in part.** An agent notes each rank's generation in the machine's memory. If it crashes with its ranks, the next agent lists their exits, and they no longer count as missing.
A reboot loses the notes. [Taking the cluster's other agents as witnesses](../who-goes-on.md#half-of-a-job-is-lost-while-the-controllers-restart) would cover that, but can let a launch go on twice.

**Cost.** An agent writes a small file in `/dev/shm` whenever a rank enters a launch's generation.

**Test.** `test_a_job_outlives_hosts_that_die_while_the_controllers_restart` in `tests/client/simulation/test_all_ranks.py`, whose case of two losses of power is expected to fail.
So is `test_after_a_restart_most_go_on_without_a_silent_host` in `tests/control/test_snapshots.py`, which has its two survivors back. No rule can pass both that and
`test_a_launch_goes_on_once_though_its_hosts_caches_are_rolled_back_too`, [as shown before](copied-cache-goes-on-twice.md).
