# Damage to a tenth of all writes beside a dead relay can fail a step

A model found it in simulation. History 1096 with gateways still fails on 1 of 16 courses.

**Cause.** No frame reaches one peer for 24 s. [Earlier work](../silent-peers.md) made that rarer.

**Fix, in part.** Each loss beyond a relay struck a good path, and its frames moved to a longer one that lost more. While frames are being damaged, a silent relayed path now gets two quick tries before
each strike, so a dead one is left about twice as late. The longest step fell from a mean of 25.5 s on 15 courses to 24.5 s on 119, of which 2 still fail. That gain is small, and may be chance.
It was made when a change of datagrams' sizes failed this history in `tests/simulation/test_storms.py`, which another such change can do again.

**Test.** `test_damage_to_a_tenth_of_all_writes_beside_a_dead_relay_costs_only_time`, which is expected to fail. After a change to datagrams it may need many courses, so give it a first one that fails.
