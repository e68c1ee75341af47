# A pin was lost, or moved to another cable, after two plain changes

Found by a tester, a model that had written none of the code. One topology edited a cable's rate, and the next added a parallel one. The loss was a
regression of [following cables more strictly](returning-cable-followed-by-place.md), and the move was older.

**Cause.** A pin was matched in one leap from the topology that it was made on, and together the two changes have another reading.

**Fix.** The last 32 topologies are kept, and a pin or a rollback follows parallel cables through each in turn.

**Then.** The tester found that a carried or uploaded version still leapt. Each now records the topology that it was verified on.

**Wrong guess.** I had known of the leap, and taken it for too rare to be worth those files.

**Limit.** From further back, the first step is still a leap.

**Test.** `test_a_pin_follows_its_cable_through_each_topology_in_turn`, and the random test, in `tests/control/test_recabling.py`.
