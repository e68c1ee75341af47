# The manual's loop applied NaN if it waited for a background call before it reformed

A tester, which was a model that had written none of the code, found it. [An earlier fix](refused-start-hides-counted.md) had brought it back.

**Cause.** Any call that never began gave way to an earlier one whose `wait()` then raised. A blocking call in a broken group is such a call.

**Fix.** Nothing gives way. A blocking call that raises first is the one that `counted` is about. After a refused *start*, both are in question, and if their
verdicts differ, testing `counted` raises `OutcomeUnknown`.

**Why not true or false.** One program starts a sum, starts a gather, and goes by `counted` for the sum. Another starts a gather, starts a sum, and goes by
it for the sum too. If the second start is refused and the first call is then waited for, their calls differ only in names. Either answer is wrong for one.

**Not built.** A start could return a handle that has already failed. That would mend both, but a broken group would no longer fail calls at once.

**Cost.** The first of those programs was right on 0.3.0. It now gets an error, and must use the `counted` of the sum's own error or handle.
Two tests in `tests/client/test_refused_start.py` asked for true, and now ask for that.

**Test.** `test_a_blocking_call_never_gives_way_to_a_background_call` in `tests/client/simulation/test_counted.py`.
