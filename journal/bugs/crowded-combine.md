# A combine whose tokens crowded together passed the relay buffer

Found by reading. A routing of 82 chosen tokens in 4,096 made sums wait in 25,600 bytes, where the room was 16,384.

**Cause.** A token's lap followed from its number alone, and laps are sized for the mean with eight times the room.

**Fix.** Where sums need laps, each call shuffles which of a host's tokens has which phase, with a key from the step of its routing. Any routing then fills
the laps as a random one would.

**Failed try.** A plain hash of the number. It lost the even count of tokens in each lap, and two older tests with tiny buffers overflowed.

**Not chosen.** Laps for the worst case, which would be certain. Their number grows with all the group's tokens, and each costs every stream a frame.

**Limit.** It is a matter of chance, not of proof. With the least buffer that a relay may have, none of 150 random jobs passed it.

**Not a bug.** Jobs under repair may send a relay more than fits, but its pump takes in no more than `relay_buffer_bytes`.

**Cost.** A few multiplications for each token of a large combine.

**Given up.** A routing that is made to match one call's shuffle still holds 1.6 times the room: `test_sums_wait_inside_the_buffer_though_their_routing_matches_the_shuffle` is expected to fail.
Failing such a call would keep the buffer, but trade a little memory for a failed step.

**Test.** `tests/protocol/test_crowded_combine.py`.
