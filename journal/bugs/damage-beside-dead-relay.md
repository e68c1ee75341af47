# Damage to a tenth of all writes beside a dead relay can fail a step

A model found it in simulation. History 1096 with gateways still fails on 1 of 16 courses.

**Cause.** No frame reaches one peer for 24 s. [Earlier work](../silent-peers.md) made that rarer.

**Fix.** Open. None was tried.

**Test.** `test_damage_to_a_tenth_of_all_writes_beside_a_dead_relay_costs_only_time`, which is expected to fail. After a change to datagrams it may need many courses, so give it a first one that fails.
