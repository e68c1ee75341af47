# A crowded combine passes `relay_buffer_bytes` (open)

Found by reading, and shown by a model. With a `top_k` of 32, and only tokens of one phase routed, a host held 1.6 times its buffer. Results are right.

**Cause.** All hosts must agree on the laps, so those are counted from the busiest host, with room for eight times a mean lap. A fuller lap gets the
memory that it needs.

**Not fixed.** Even, hot-spot and strided routings all stayed inside the buffer. Counting laps for the worst case would give every large combine about
seven times as many, and that was not tried. Exchanging each host's fullest lap would take a further step.

**Later.** [A shuffle](crowded-combine.md) left it to chance.

**Test.** The last in `tests/protocol/test_crowded_combine.py`, which is expected to fail.
