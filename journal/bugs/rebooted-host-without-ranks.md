# A job waited for a rebooted host whose ranks were not started again

Found by a tester, a model that had written none of the code. It was new since 0.5.0.

**How it showed.** One holder of a shard lost power for 10 s, and the other was killed. With two spares and a checkpoint, the job stood still for 302 s.

**Cause.** No connection closes when power is lost, and a new agent proves nothing, since ranks outlive their agent.

**Fix.** Heartbeats carry the kernel's boot id. If a host's present agent has another one than the agent that a holder had, that holder has ended. The tester's job now goes on 1 s after the reboot.

**Cost.** A field in each heartbeat. The testbed shares one kernel, so it mounts a new id for a host that has lost power. Two machines under one host's name count as a reboot, and so does an agent's container that makes up a new id at each start.

**Open.** The leader keeps the ids for its term, so one that never heard the old agent waits as before. `test_so_it_does_under_a_leader_that_never_heard_the_old_agent` shows it. Storing them with the members would mend that, and was not tried.

**Test.** `test_so_it_does_if_nothing_starts_the_rebooted_hosts_rank_again` and `test_a_new_agent_with_no_reboot_does_not_end_the_wait_for_a_paused_holder`, in `tests/client/simulation/test_returned_hosts.py`.
