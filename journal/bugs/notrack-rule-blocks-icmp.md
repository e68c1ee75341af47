# The manual's `notrack` rules hid a smaller MTU

Found by a tester, a model that had written none of the code.

**How it showed.** With those rules, ICMP errors count as invalid, and a usual firewall dropped them. On a path below `--mtu`, the first step failed after 25 s.

**Cause.** Datagrams became shorter only after ICMP.

**Fix.** The agent [finds the size without ICMP](smaller-mtu-on-one-host.md). The manual also gives the rule that admits ICMP, which tracing and the quick notice of a stopped agent need.

**Cost.** None.

**Test.** `test_steps_go_on_past_a_filter_of_bursts_with_few_ports_and_no_icmp` in `tests/agent/test_hashed_fabric.py`.
