# One port only sends, and the other only receives (open)

Found by a tester, a model. The step fails after 25 s, though every pair of hosts has a path each way. Release 0.5.0 withdrew the promise instead. It stands again, and this is a known issue.

**Cause.** The installed routes send a packet out by the port that owns its source address, and answers come to that address, by the same cable. So no TCP connection of that host works in both directions, whichever end dials and whatever relays it takes.

**Not tried.** No choice of paths in the agents can mend it. It needs an address on each host that leaves by one port and is reached by another, and so new routes on every host. Or acknowledgements and frames must travel without TCP.

**Test.** `test_steps_go_out_by_one_port_and_come_in_by_the_other`, which is expected to fail.
