# A host with a small MTU is left out when another freezes

Found by a tester, a model that had written none of the code. One port had an MTU of 1,500 among 9,000, which TCP allows for. Another host froze, and the reform left out both, in 6 runs of 7.

**Cause.** After [an earlier fix](small-packets-only.md), every host whose frames had failed for 16 s had to get a full datagram through. That held for all that had sent to the frozen host.

**Fix.** Only a host that the verdict blames for a slow step is asked for one. If several hosts lose large packets, each may cost a failed step.

**Test.** `test_a_small_mtu_that_tcp_allows_for_costs_no_host_when_others_freeze`.
