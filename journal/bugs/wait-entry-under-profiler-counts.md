# Under a profiler, a wait that was interrupted as it began was said to count

A tester, which was a model that had written none of the code, found it. 0.3.0 was right.

**How it showed.** With `cProfile` on, `counted` was true for a call that the peer had never made.

**Cause.** [The handler that covers a function's entry](interrupt-at-entry-counts.md) then worked only in closures, which have an instruction
before their entry. Three of the waits were none, and nor was `subgroup()`.

**Fix.** Each now has a closure.

**Test.** `test_a_wait_that_is_interrupted_as_it_begins_breaks_the_group` in `tests/client/test_interrupted_waits.py`, profiled.
