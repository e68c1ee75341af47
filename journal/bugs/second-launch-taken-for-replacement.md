# A second launch's first ranks were taken for replacements

**Fixed by [a launch's id](../launch-ids.md), since no fix was possible with what a process knew.** A model found it while it fixed [another bug](waiting-launch-evicts-running-one.md).

**How it shows.** A launch has lost some ranks, and calls `reform(admit=True)`. Of a second launch with the same name and size, only those
ranks have started. They are admitted.

**Why.** Such a process has the name, size and rank that a replacement has, and a replacement may be on any host. The scheduler's own ids
do not help, since a replacement may come from another `srun` too. The manual forbids two running launches to share a name.

**Two runs.** In one, an operator starts rank 2 again on a spare host. In the other, the same command on the same host is the first of a second launch,
whose other ranks start a minute later. Up to the reform, every process, variable and message is the same. The manual promises to admit the first.
Waiting longer only moves the minute. A flag for replacements would shut out those that systemd or Kubernetes restart, with an unchanged environment.

The process that is admitted is a newcomer, so it is sent the state, and no result is wrong. The second launch's other ranks wait for the name.

**Test.** `test_the_first_rank_of_a_second_launch_is_not_taken_for_a_replacement` in `tests/client/simulation/test_launch_ids.py`.
