# One short stop made a busy rank "frozen"

Found by a tester, a model that had written none of the code. A rank that held Python's lock was stopped for 50 ms, and its group failed.

**Cause.** Its pulse was one long `recv(MSG_WAITALL)`. A stop ends that early, and the thread needed the lock to call it again. The
beacon's `recvmmsg` had the same flaw.

**Fix.** Both are drained by a loop in C, which never returns to Python. That also ends the beacon's limit of 17 minutes.

**Test.** `tests/agent/test_draining.py`.
