# One port only sends, and the other only receives (partly fixed)

Found by a tester, a model. The step failed after 25 s, though every pair of hosts had a path each way. Commit 2acef345 changed no code, and withdrew the promise. It stands again.

**Cause.** The installed routes send a packet out by the port that owns its source address, and answers come to that address, by the same cable. So no TCP connection of that host works in both directions.

**Failed try: no new routes.** On a testbed of four hosts and two leaves, the host and each peer dialled each other between every pair of their ports' addresses. They did so plainly, and with `SO_BINDTODEVICE` and `IP_UNICAST_IF` for each port.
None of the 480 connections was made, though datagrams passed both ways. With both losses on one cable, 48 were. A relay cannot help, since it needs one such connection too.

**Fix.** `agent/crossover.py`. During trouble, an agent with several ports sends itself datagrams by way of other hosts. If for three rounds the only ones to return leave by one port and come in by another,
it adds a routing rule by which the second port's addresses leave by the first. The protocol then sees one whole cable and one dead one, and needed no change.

**Wrong guess.** At first only a silent peer started the search. A root with half ports still hears its members, so its step failed. Now a call that a fault holds up starts it too.

**Result.** On three hosts, the first three steps after the fault took 3 to 8 s in all. Steps also finished when the halves swapped, when the agent restarted, and when one cable healed as the other died.
That was one run each for a root with static routes, a root with ECMP and a member with static routes.

**Costs.** A few datagrams a second during trouble, on hosts with several ports. While the rule stands, `status` names the links of the receiving port's cable for both directions.
If only that cable heals, the rule stays until the other does.

**Still open.**

| Case | What it would take |
|---|---|
| An agent without `CAP_NET_ADMIN`, which is the default | Installed rules that a socket can choose among, such as by its type of service |
| No routes from `timeweave routes` | Changing routes that other programs use |
| Rails that no switch joins | The peer must cross its ports too, so a connection would need a second route for its answers |

**Tests.** `test_two_half_ports_are_joined_for_as_long_as_nothing_else_works` passes. `test_steps_go_out_by_one_port_and_come_in_by_the_other` has separate rails and no rule, and is expected to fail.

With `silence_s=1`, a root's half ports failed the step and a member's did not, in one real run each. That depends on timing, so it has no test.

**A third cable.** Any port that works both ways ends the search, even if it leads to no host of the job. On a testbed the step then failed after 24 s. With that cable to a member, steps went on.
`test_half_ports_are_joined_beside_a_cable_that_leads_to_no_peer` is expected to fail. A rank that dies at that moment has no test: its reform races with three rounds of real datagrams, which no simulation has.
