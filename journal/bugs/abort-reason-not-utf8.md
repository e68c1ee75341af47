# A reason that was not UTF-8 told nobody

Found by a tester, a model that had written none of the code. `abort()` raised on a file's name with a lone surrogate, and so did every `reform()`.

**Cause.** No message can hold such a character.

**Fix.** Reasons are escaped with backslashes.

**Test.** `test_a_reason_that_is_not_utf8_reaches_the_others_escaped` in `tests/client/test_deadline.py`.
