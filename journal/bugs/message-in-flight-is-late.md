# A moving message failed as late

Found by a tester, a model that had written none of the code. Both ends had called in time.

**Cause.** Only the second step of a message from a named rank was spared.

**Fix.** As for [the stuck receiver](send-ignores-arrival-timeout.md).

**Test.** `test_a_message_that_is_moving_is_not_late` in `tests/client/test_pairs.py`.
