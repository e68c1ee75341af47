# A long message's memory was kept for good

Found by a tester, a model that had written none of the code. 256 MiB stayed at both ends, even after `close()`.

**Cause.** A route had one frame, which only grew.

**Fix.** A frame goes 30 s after it was last needed, and when messages end. Long messages have a frame of their own, so a receiver that only
listens does not hold it.

**Test.** `test_a_long_messages_memory_is_given_back` in `tests/client/test_pairs.py`.
