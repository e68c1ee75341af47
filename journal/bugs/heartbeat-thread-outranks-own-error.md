# Another thread's messages took `counted` from the reforming thread's own error

A tester, which was a model that had written none of the code, found it. [An earlier fix](old-subgroup-error-outranks-polled.md) had caused it.

**Cause.** A call on any thread made a subgroup's error old.

**Fix.** Only one on the thread that met it does, or on the one that reforms.

**Test.** `test_another_threads_calls_do_not_make_an_error_old` in `tests/client/test_reform_rules.py`.
