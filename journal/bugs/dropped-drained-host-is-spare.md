# A drained host became a spare once the topology dropped it

Found by a tester, a model that had written none of the code. It got the next lost rank, and the job failed once more.

**Cause.** The rendezvous was given only the drained hosts that the topology has.

**Fix.** It is given all of them.

**Test.** `test_a_drained_host_is_no_spare_after_the_topology_has_dropped_it` in `tests/control/test_new_topologies.py`.
