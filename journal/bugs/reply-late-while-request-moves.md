# A receive was late while the request for it was still moving

Found by a tester, a model. With an arrival timeout of 4 s, the reply to a request of 9 s failed.

**Cause.** Only the route in the transfer's own direction was looked at.

**Fix.** A message that moves either way puts the timeout off.

**Test.** `test_a_message_that_is_moving_is_not_late` in `tests/client/test_pairs.py`.
