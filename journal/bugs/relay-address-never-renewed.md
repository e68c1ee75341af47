# A job never learned an idle relay's address

A tester, which is a model, found two forms, both with no `--address-base`. A relay whose agent started after the job was never used, and one that came back at another address or port was lost.
With no other way round, the job ended and blamed healthy members.

**Cause.** Agents fetched addresses only for a new topology or a new group's members. An open step also kept its old lanes.

**Fix.** [A heartbeat's answer shows that an address has changed,](../nets-and-addresses.md) and the new one goes into the paths that exist.

**Cost.** An agent with a group fetches all addresses once for each heartbeat in which any has changed. A restart at the same address and port costs nothing.

**Tests.** `test_an_open_step_follows_its_only_relay_to_a_new_port`, `test_an_agent_with_a_group_fetches_addresses_when_any_has_changed` and `tests/control/test_places.py`.
