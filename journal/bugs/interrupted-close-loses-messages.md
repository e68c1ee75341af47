# A subgroup whose `close()` was interrupted lost its messages

A tester, which was a model that had written none of the code, found it.

**Cause.** Only the first `close()` left them to the parent, and only after a wait.

**Fix.** The next `close()` does what is left, and so does a parent's reform.

**Test.** `test_a_close_that_is_interrupted_loses_no_message` in `tests/client/simulation/test_counted.py`.
