# Controllers on empty disks let a revoked grant in

Found by a tester, a model that had written none of the code. With a read-only folder the grant could read until an agent's heartbeat. The tester also noted that after a restore, one agent
that had missed the revocation ended the wait in 4 s.

**Cause.** An empty store was taken for a new cluster, so the hosts were not asked. And any one host was taken to speak for all.

**Fix.** Every start of all controllers begins a hearing. After a restore or on empty disks, older grants also wait for most of the undrained hosts that have had an agent, and for the first
agent if there are none and the folder takes no notes. Another restart does not end that wait. A grant's date only spares it this further wait.

**Left.** If only silent hosts know of a revocation, the grant works until one is heard. Waiting for all hosts would let one dead host bar every grant after any restart, since a snapshot
looks like one. An empty store does not even know which hosts had agents. A test of that is expected to fail.

**Test.** `test_a_grant_waits_for_hosts_that_are_late`.

**Cost.** Grants wait up to 4 s at a cluster's first start too. After a restore with half of the hosts down, older grants wait until those are back or drained.

**Closed in 0.7** by the [list of allowed grants](../grants.md), which has no notes and waits for no dead host. `tests/control/test_grants.py` has the case.
