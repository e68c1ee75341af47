# On empty disks, a revoked grant worked while the host that knew was silent

Found by a model, in a test of [the wait after a restore](silent-host-knows-revocation.md). It had been given up, as the same as a new cluster.

**Cause.** Grants waited only for hosts on which the store had seen an agent. An empty or old store has seen none, or too few.

**Fix.** It is not the same as a new cluster: the agents that are heard remember a history that the store lacks. They now also remember on how many hosts that history had seen an agent.
While the store has seen fewer, grants wait for its other undrained hosts. A count keeps heartbeats' answers small, which a list of names would not.

**Test.** The first case of `test_a_revocation_outlasts_the_loss_of_every_reason_to_wait_for_its_host`, and the three tests after it.

**Cost.** If a host is gone for good after such a restore, those that never had an agent must be drained with it. The error names them all. A plain restart waits for nothing more.

**Left.** The count misses a host whose first agent started after every host that is heard had fallen silent. [Two further gaps](count-of-hosts-ends-wait-early.md) are closed.
A host that is drained, or not in the restored topology, is not waited for.

**Waiting for every host: tried, and not taken.** Once a host had told of a lost history, grants waited for all undrained hosts, whatever the count. The test's third case, in which the host that knows was never counted, then passed.
But `test_an_empty_store_waits_for_as_many_hosts_as_the_lost_one_had_seen` failed: with every agent back, good grants stayed out for the hosts that had never had one. That takes only a restore.

**Why no count serves both.** The hosts that are heard fell silent before the other's first agent started. So they remember the same whether or not it ever did, and the lost store knows nothing.
The controllers must wait for every host that may never have had an agent, or for none of them. The third case is expected to fail.

**Closed in 0.7** by the [list of allowed grants](../grants.md), which has no notes and waits for no dead host. `tests/control/test_grants.py` has the case.
