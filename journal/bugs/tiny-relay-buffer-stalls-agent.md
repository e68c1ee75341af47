# A tiny relay buffer made a large call stall its agents

Found by a tester, a model that had written none of the code. With a buffer of 128 bytes, a call of 400 MB took 2.8 GiB, and held up another job for seconds.

**Cause.** The buffer forced frames of 64 bytes, and the agent's loop lays out all of a step's frames at once.

**Fix.** Frames grow, up to their usual least size, so that a host has about 262,144 at most each way. A relay takes one frame whatever its buffer.
Hosts do not know each other's sizes in a call with counts or tokens, so such a call is refused at once, naming `relay_buffer_bytes`, if it needs
over a million frames of under 4 KiB.

**Test.** `tests/protocol/test_frame_counts.py`.
