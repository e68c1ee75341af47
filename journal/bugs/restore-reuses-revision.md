# After a restore, an agent could keep a topology that the cluster no longer had

Suspected by a tester, a model that had written none of the code. It was shown on an agent's errands with a stand-in for the controllers, and not on a cluster.

**Cause.** Agents knew a topology by its revision. A restore and a `topology apply` between two of an agent's heartbeats gave another topology the same number.

**Fix.** A heartbeat's answer also names the topology by its hash.

**Test.** `test_another_topology_is_fetched_though_a_restore_has_used_its_revision_again` in `tests/agent/test_errands.py`.
