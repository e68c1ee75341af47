# Without etcd, 26 tests skipped and the run passed

Found by a tester, a model that had written none of the code. One test also turned any `InputError` into a skip.

**Cause.** Skips suit a user's machine, and CI had no stricter mode.

**Fix.** With `TIMEWEAVE_NO_SKIPS`, which CI sets, a skip is a failure. Only the search for etcd may skip that test.

**Test.** `tests/test_skips.py`.
