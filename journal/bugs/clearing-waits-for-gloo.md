# A wait also waits for Gloo's call on the same storage

Found by a tester, a model that had written none of the code. Inside `allow_inflight_collective_as_graph_input_ctx`, two halves of a buffer were all-reduced, one on Gloo.
Timeweave's `wait()` blocked until Gloo's call had ended, which could deadlock. 0.3.0 was right, as it registered nothing.

**Cause.** Python can take a finished call out of PyTorch's registry only by `wait_tensor`, which waits for every call on that storage.

**Fix.** In a process with another backend for CPU tensors, such a storage is cleared only once the registry holds no more calls than the backend has put there.

**A failed try.** `Work.synchronize()` takes out just its own call, but PyTorch registers a wrapper of a Python work, so it finds nothing.

**Cost.** There, up to 128 finished calls keep their tensors while any functional or Gloo call is registered.

**What remains.** Beyond those, the storages are cleared all the same, since Gloo never takes out its messages. And the count is too high just after the
program's own `wait_tensor`. Either can still wait for a Gloo call on the same storage: `test_nor_is_it_after_many_calls_on_that_storage` is expected to fail.

**Test.** `test_a_wait_is_not_for_gloos_call_on_the_same_storage` in `tests/torch_backend/test_functional_results.py`.
