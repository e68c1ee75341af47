# Reading an error let a later call use the failed call's output

Found by a tester, a model that had written none of the code. A peer got 19 for 40.

**Cause.** `Pending.error` marked the failure as dealt with, whoever read it.

**Fix.** Only `wait()` raising, outside a callback and in the thread that started the call, does that. Otherwise the buffer is held until a
reform or a new `connect()`.

**Test.** `test_a_later_call_fails_whoever_has_looked_at_the_earlier_ones_error` in `tests/client/test_hazards.py`.

**Failed try.** A thread-local flag marked callbacks, and Ctrl-C could leave it set. The stack is read instead.

**Rejected.** Holding it even after that raise: a program that catches a subgroup's error and repeats the call in another group would fail.
**Cost.** One that only polls `error`, and then uses the buffer in another group, must now call `wait()`.
