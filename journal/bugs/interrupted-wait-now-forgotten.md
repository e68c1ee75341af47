# An interrupted wait for a sum that had succeeded was forgotten

A tester, which was a model that had written none of the code, found it. [The fix before it](interrupted-wait-answers-for-later-failure.md) had caused it.

**Cause.** Nothing was noted in a group that stayed whole, so `counted` was about a later call.

**Fix.** It is noted. The note goes once the program has seen the call succeed, or has started another.

**Test.** `test_such_a_wait_is_the_first_error_until_another_call_starts` in `tests/client/test_interrupted_waits.py`.
