# A callback's `wait()` took `counted` for its background call

A tester, which was a model that had written none of the code, found it after the first fix of [what `counted` is
about](counted-is-of-another-call.md).

**How it showed.** The callback's `wait()` raised before the main thread's call did. `counted` was true, and one rank applied NaN.

**Cause.** An exception counted the same wherever it was raised.

**Fix.** One in a callback ranks last, and those on the thread that reforms rank before other threads'.

**Test.** `test_a_background_call_that_raises_first_elsewhere_is_not_in_question` in `tests/client/test_reform_rules.py`.
