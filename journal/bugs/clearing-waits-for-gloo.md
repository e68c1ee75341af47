# A wait also waits for Gloo's call on the same storage

Found by a tester, a model that had written none of the code. Inside `allow_inflight_collective_as_graph_input_ctx`, two halves of a buffer were all-reduced, one on Gloo.
Timeweave's `wait()` blocked until Gloo's call had ended, which could deadlock. 0.3.0 was right, as it registered nothing.

**Cause.** The backend took a finished call out of PyTorch's registry by `wait_tensor`, which waits for every call on that storage. It did the same
for a functional result that had only been passed on.

**Fix.** It takes out just its own entry, by `Work.synchronize()`, as Gloo does. That finds only a work that PyTorch's C++ has registered as it is, so the
backend has a `PythonCallbackWork` returned from a call that does nothing else (`client/torch/ordering/registry.py`).

**Failed tries.** `_register_work` registers a wrapper, which `synchronize()` does not find. The first fix put off the `wait_tensor` while the registry held more
calls than the backend's own. Gloo never takes out its messages, so that needed a limit, and the hang came back after 128 calls.

**Not built.** A work that is written in Python could be registered in the same way. But the registry would not keep its Python half alive, and a
wait for what is left would never end.

**Cost.** One more dispatch for each call in that context, and for each that is passed a functional result in flight. If a thread ends before its call does, a small
entry without tensors stays until that storage is waited for, and PyTorch counts it in its warning at the exit. PyTorch calls `synchronize()` deprecated, and
the backend uses up that one warning.

**Tests.** `test_a_wait_is_not_for_gloos_call_on_the_same_storage` and `test_nor_is_it_after_many_calls_on_that_storage` in
`tests/torch_backend/test_functional_results.py`, and `test_another_backends_call_is_left_to_the_program` in `test_registry.py` there.
