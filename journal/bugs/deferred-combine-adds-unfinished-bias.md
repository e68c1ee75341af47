# A deferred combine added a bias before another backend had summed it

**Found by** a tester, which is a model, with no fault. `ElasticBuffer.combine(defer_epilogue=True)` got a bias from a functional all-reduce on Gloo, and returned 11 in place of 21.

**Cause.** A read outside any call waited only for Timeweave's own calls on the tensor. `get_dispatch_layout` read its ids in the same way.

**Fix.** `wait_until_written`, which both use, first waits for a functional result, whichever backend makes it. It costs nothing else.

**Test.** `test_a_read_outside_any_call_waits_for_another_backends_result` in `tests/torch_backend/test_marks.py`.
