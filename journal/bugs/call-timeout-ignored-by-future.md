# A call's own timeout did not reach its future

Found by a tester, a model that had written none of the code. The future waited for the group's 30 minutes.

**Cause.** Only `wait()` kept the time.

**Fix.** A thread keeps it (`timeouts.py`). The time starts again when an earlier call of the group ends, so a long healthy queue is not failed. A
message's future keeps the group's timeout too.

**Test.** `test_a_calls_own_timeout_reaches_its_future` in `tests/torch_backend/test_queued.py`.
