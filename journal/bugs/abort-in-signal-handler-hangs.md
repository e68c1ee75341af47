# `abort()` in a signal's handler hung

Found by a tester, a model that had written none of the code. It took a SIGTERM while a call was being started.

**Cause.** The handler waited for the group's thread, which needed a lock that the interrupted code held.

**Fix.** `abort()` and `close()` wait for nothing when they find the client's own frames beneath the program's. Checking one lock would have missed
the others.

**Test.** `test_a_signals_handler_may_end_the_group_whatever_lock_is_held` in `tests/client/test_deadline.py`.
