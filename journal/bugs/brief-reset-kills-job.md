# Resets for 0.3 s got a live host with one port called dead

A tester, a model, found it on real processes. A firewall answered TCP with resets for 0.3 s, as while it reloads, and the step failed with "its agent has stopped".

**Cause.** Scouts checked a refusal only if either host had a second port. With one port, four refusals in 0.15 s were taken for proof.

**Fix.** The special case is gone: scouts check every refusal. An agent that returns one is alive, whatever TCP says.

**Cost.** The death of an agent with one port is reported 0.24 s later, as it already was for the others.

**Test.** `test_resets_at_a_hosts_only_port_cost_only_time` in `tests/simulation/test_ports_and_relays.py`.
