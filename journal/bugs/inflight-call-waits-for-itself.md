# An eager call on a functional result waits for itself

Found by a tester, a model that had written none of the code. Inside `allow_inflight_collective_as_graph_input_ctx`, the call hung past
the group's timeout. 0.3.0 was right.

**Cause.** The backend called PyTorch's `wait_tensor` to take a finished call out of PyTorch's registry. That takes out every call on the
storage, and waits for each. Here the queue's thread did so, and one of them was the call that it was about to start.

**The same mistake elsewhere.** A second call on another part of a result broke the group. A `work.wait()` also waited for functional calls on
other parts of its storage. A failed result's error was used up by a call that it was passed to, so the program then read NaN with no error.

**Fix.** `client/torch/ordering/registry.py` is the only place that touches the registry, and only on the program's threads. Its `wait_tensor` waits for other
backends' calls alone: ours just report themselves, and those that have not succeeded are put back. Order comes from shared bytes, as for any call.

**A wrong guess.** Finding a result's makers among the open calls by their storage is shorter. But it takes an in-place result of Gloo's for ours
if one of our calls uses another part of that storage, and reads it early.

**Cost.** A result that is only passed on stays in the registry until its thread's next call or wait.

**Tests.** `test_an_eager_call_takes_a_registered_functional_result` in `tests/torch_backend/test_functional_results.py`, and `test_registry.py` there.
