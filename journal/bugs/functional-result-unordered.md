# Calls on a functional collective's result ran unordered

Found by a tester, a model that had written none of the code. A two-level sum on such a tensor was wrong in 76 of 80 results.

**Cause.** The wrapper's `data_ptr()` is 0, so it seemed to have no memory.

**Fix.** `Operands` takes the tensor inside as the call is made.

**Test.** `test_calls_on_a_functional_result_are_ordered` in `tests/torch_backend/test_queued.py`.

**Costs and other tries.** The first version of the fix compared wrappers with `list.remove`. The random comparison with Gloo caught that.
