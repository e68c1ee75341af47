# One port that rejects connections gets its host called dead

Found by a tester, a model. A firewall rule answered TCP with resets on one of a host's two ports. The step failed with "its agent has stopped".

**Cause.** Four refusals on any one lane proved a death.

**Fix.** Where either host has another port, scouts first go by each (`protocol/liveness/refusals.py`). If one returns, that host's refusals prove nothing for 30 s, and frames go round the port.
To wait for a refusal on every port would have been simpler, but a cut cable would then hide a death for 20 s.

**Cost.** Between hosts with several ports, a refusal proves a death 0.24 s later. The death of a host with a rejecting port is noticed only by its silence.

**Tests.** `tests/simulation/test_ports_and_relays.py`.
