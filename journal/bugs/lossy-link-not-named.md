# `why` does not name a link that only loses packets (open)

A known issue, which a model ran again on a testbed of two leaves, two spines and four hosts, with 3% lost on one cable.

| Cable | Hosts that lost packets |
|---|---|
| The port of a0 | a0 3.2%, b1 1.8%, a1 1.3%, b0 0.6% |
| One uplink | b0 1.6%, a0 1.3%, b1 0.9% |
| The other | a1 2.6%, b1 1.4%, b0 1.1% |

In the first run, `why` also said that this port had been dead and had healed.

**Cause.** An agent reads only its kernel's count for the whole host.

**Rejected on these figures.** Naming the port of a host that has lost far more than the others. The third row looks like the first, so a healthy port would be named.

**Not built.** Counts for each connection, sent with their routes. They would need a new report, and behind ECMP most routes are unknown.

**Test.** `test_a_link_that_only_loses_packets_is_named`, which is expected to fail.
