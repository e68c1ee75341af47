# A forked child's wait for an open call hung

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**Cause.** Only new calls looked for a fork. No thread of the child could end the old ones.

**Fix.** `wait()`, `join()` and `done()` of an open call raise there.

**Cost.** A `getpid` in each wait.

**Test.** `tests/client/test_forked_waits.py`.
