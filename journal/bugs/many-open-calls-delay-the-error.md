# With thousands of calls queued, the error took a minute

**Found by** a tester, which is a model. With 10,000 small all-gathers open, a barrier raised 57 s after a freeze. With 10,000 messages, a death took 48 s.

**Cause.** Each call that failed looked at every unfinished call, to see what its mark must spare.

**Fix.** By [the rules for marks](../marks.md), a call looks only at those that it clashed with when it was made. The two cases now take 21 s, of which 20 are the freeze, and 2.7 s.

The plain client also compared each new call with all open calls of its process: 4 ms a call, with 1,600 open. Beyond 16, it now finds them by address.

**Tests.** `test_a_long_queue_fails_without_comparing_every_pair` in `tests/torch_backend/test_marks.py`, and `test_many_open_calls_are_not_compared_one_by_one` in `tests/client/test_marks.py`.
