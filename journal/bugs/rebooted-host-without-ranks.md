# A job waited for a rebooted host whose ranks were not started again

Found by a tester, a model that had written none of the code. It was new since 0.5.0.

**How it showed.** One holder of a shard lost power for 10 s, and the other was killed. With two spares and a checkpoint, the job stood still for 302 s.

**Cause.** No connection closes when power is lost, and a new agent proves nothing, since ranks outlive their agent.

**Failed try.** A holder counted as ended if its host's present agent had another boot id than the holder's agent. The tester's job went on 1 s after the reboot.
But another machine under the same name shows a new id too, and so does an agent's container that makes one up at each start. In a simulation of that, the job went back to its checkpoint while a paused rank held the state. The wait costs only time, so the rule was undone.

Heartbeats still carry the id. It now only makes a spare [wait longer](agent-restart-holds-spare-after-run.md) for a host whose agent had stopped in order.

**Open.** The job waits for `rejoin_timeout_s`. A fix needs proof that both ids are of one machine, and that the holder ran under the first.

**Test.** `test_so_it_does_if_nothing_starts_the_rebooted_hosts_rank_again` in `tests/client/simulation/test_returned_hosts.py` is expected to fail. `test_a_new_agent_with_no_reboot_does_not_end_the_wait_for_a_paused_holder` shows the fault of the try.
