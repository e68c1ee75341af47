# A call that outlived the profiler wrote into freed memory

Found by a tester, a model that had written none of the code. Another call's result was damaged, and the rank then crashed.

**Cause.** The call's event ended after the profiler had freed it.

**Fix.** Open events end just before the profiler stops.

**Test.** `test_a_calls_event_ends_before_the_profiler_frees_it` in `tests/torch_backend/test_queued.py`.

**Costs and other tries.** The finder's guess, that nothing keeps the profiler's state alive, did not hold: the callback does keep it. So the fix does
not rely on that.
