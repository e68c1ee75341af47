# A controller with a newer etcd founded a cluster that the others could not join

Found by a tester, a model that had written none of the code. All were still down 90 s after a power loss.

**Cause.** etcd bars a member that is older than its cluster.

**Fix.** The earliest etcd founds, and [a lone founder makes way](closed-port-of-founder-stops-all.md).

**Test.** `test_the_earliest_etcd_founds_first_and_then_each_other_in_turn`.
