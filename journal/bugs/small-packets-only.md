# A host that gets no large packets fails several steps before it is left out

A lead from a tester, a model that had written none of the code. On four real agents, three all-gathers in a row failed, each in time. The third reform left that host out, 73 s after the fault.

**Causes.** A reform asks whether each host reaches the others with small datagrams, which pass. So that host goes only once it has been blamed twice running.
The first error named only hosts that lacked data. In one simulated all-gather the error named the right host, but the verdict blamed the healthy root. The root counted each host's complaint alike,
and hosts that only waited for the faulty one complained too, later.

**Fix.** A host that [the verdict blames](small-mtu-host-left-out.md) for lost frames passes a reform's test only once a full packet has gone there and back. Other hosts are not asked for one, and that host
only for two minutes, since TCP can work where the MTU is misstated. The root weighs each complaint by its age, against both ends. A sender with one deaf peer sends full packets to other hosts, and blames itself if five are lost.

**Left.** On links of a few KB a second those five do not fit in the time, so the verdict can blame the receiver for a sender's fault. The text names both.

**Tests.** `tests/simulation/test_small_packets_only.py`. They show the test's answer and the blame, and no whole reform.

With no third agent, the peer is blamed on any link. `test_a_host_that_cannot_send_large_packets_is_blamed_with_no_third_agent` shows that, and is expected to fail.
