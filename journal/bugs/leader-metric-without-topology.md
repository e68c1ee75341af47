# With no topology, the leader's metrics said that nobody leads

Found by a tester, a model that had written none of the code. `status` also took 10 s to say that no controller answered.

**Cause.** Both came from a status, which needed a topology.

**Fix.** It needs none, and `status` says that there is none yet.

**Test.** `test_a_leader_with_no_topology_says_that_it_leads` in `tests/control/test_new_topologies.py`.
