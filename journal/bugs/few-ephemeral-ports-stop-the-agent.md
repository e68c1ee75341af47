# An agent did not start with few ephemeral ports

Found by a tester, a model that had written none of the code.

**How it showed.** With 32 of them it said "Address already in use", even on static routes.

**Cause.** It always bound 64 source ports.

**Fix.** If fewer than 80 are free, it takes half of them and logs that. If none is, the error names `net.ipv4.ip_local_port_range`.

**Cost.** Such a host has fewer routes to choose from.

**Test.** `test_steps_go_on_past_a_filter_of_bursts_with_few_ports_and_no_icmp` in `tests/agent/test_hashed_fabric.py`.
