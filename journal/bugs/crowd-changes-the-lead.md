# 4,096 agents that start at once make the lead change hands

A model saw it [with three controllers on three shared cores](../joins.md).

**Cause.** Handshakes and the controllers' own talk share one loop.

**No test.** It takes 4,096 real TLS connections, full cores and over a minute, and whether it shows depends on the machine's speed.
