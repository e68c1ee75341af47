# On busy hosts, going on after a fault takes 10 to 53 s

Models saw it on full cores. [The causes that were found](../slow-recoveries.md) are fixed, or have their own tests.

**No test** of the rest. It takes real processes that compete for cores, so its times are the machine's. The simulation of reforms charges no processor time, and the one that does has no reforms.
