# Dispatches of large tokens failed on a crowded ceiling, with no fault

Found by a tester, a model. A hundred subgroups each dispatched one token of 28 KiB over 16 KiB/s, and every call failed as too slow.

**Cause.** The least pace allowed 20 s for a frame of 4 KiB, but a frame holds a whole token. So none came for over 24 s.

**Fix.** [The wait counts as progress](capped-waits-taken-for-trickles.md), however long it is.

**Test.** `test_tokens_that_are_larger_than_a_frame_fail_no_step`.
