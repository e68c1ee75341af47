# A call on the buffer of another connection's failed call blames a healthy host

Left by the model that fixed [the same within one connection](chained-call-blames-healthy-rank.md), and shown by another in a simulation. The text of the peers' error names the lost host, but `hosts` has the healthy one that could not make its call.

**Cause.** One `connect()`'s ids may be those of other ranks in another, so none of the first error's fields is passed on.

**Not fixed.** No fix has been tried. Hosts' names, unlike ids, mean the same in both if they are on one cluster.

**Test.** `test_so_it_does_if_the_failed_call_is_of_another_connection` is expected to fail.

**Closed in 0.7.** The error's kind, hosts and links are passed on, and only its ids are left out. That test passes.
