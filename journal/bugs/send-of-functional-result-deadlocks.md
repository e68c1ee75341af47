# Sending a queued functional result deadlocked

Found by a tester, a model that had written none of the code. `isend` never returned, whatever the timeout.

**Cause.** It waited for the result while holding the lock that the result's queue needed.

**Fix.** As in [functional-result-read-early](functional-result-read-early.md): the send queues, and nothing waits under the lock.

**Test.** `test_a_queued_call_leaves_a_functional_results_wait_alone` in `tests/torch_backend/test_queued.py`, and
`tests/torch_backend/random_programs.py`.
