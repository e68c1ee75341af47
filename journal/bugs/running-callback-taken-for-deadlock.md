# A running callback was taken for a deadlock

A tester, which was a model, found it on real processes, with no fault. It came with the search for rings of messages; 0.5.0 does not have it.
Rank 0 sent a request and waited for the reply. Rank 1 waited in a barrier, while its receive's callback worked for 25 s before it replied. Both failed after 20 s, with "opposite orders".

**Cause.** The search counted only callbacks that had yet to start. One that is running has left its call's list, and is on one of Timeweave's threads, which count as making no calls.

**Fix.** A process keeps the set of its running callbacks (`client/buffers/hazards.py`), and is not stuck while that has any. PyTorch's search reads it too.

**Cost.** An insertion and a removal for each callback. A ring beside a callback that never returns waits for the arrival timeout.

**Test.** `test_a_callback_that_is_still_running_may_yet_send`, which also shows that a true ring is found afterwards. Under PyTorch, `test_a_running_callback_or_a_signals_handler_may_yet_send`.
A signal's handler had [the same fault](signal-handler-taken-for-deadlock.md).
