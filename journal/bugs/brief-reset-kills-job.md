# Resets for 0.3 s got a live host with one port called dead

A tester, a model, found it on real processes. A firewall answered TCP with resets for 0.3 s, as while it reloads, and the step failed with "its agent has stopped".

**Cause.** Scouts checked a refusal only if either host had a second port. With one port, four refusals in 0.15 s were taken for proof.

**Fix.** The special case is gone: scouts check every refusal. An agent that returns one is alive, whatever TCP says.

**Cost.** The death of an agent with one port is reported 0.24 s later, as it already was for the others.

**Test.** `test_resets_at_a_hosts_only_port_cost_only_time` in `tests/simulation/test_ports_and_relays.py`.

## Behind a long queue

Another tester, also a model, got the same error on real processes from resets of 5 s, while other hosts filled a trunk of 2 Mbit/s.
The scouts were given 0.24 s and two of the topology's round trips, which have no queue in them. In a simulation with resets of 0.3 s in mid-step, all 6 stories failed.
Where the host was the root, the others ended their steps, and the call ran out of time.

**Fix.** A refusal has crossed the same queues, so the agent measures its round trip, and the scouts get two of those. A death behind a queue is reported that much later.

**What is left.** An agent that returns no scout, since it is itself held up for 0.24 s during the resets or all three are lost, is still called dead.

**Test.** `test_so_do_resets_in_mid_step_while_scouts_wait_in_queues`, in the same file.
