# An eager call on a functional result waits for itself

**Open.** Found by a tester, a model that had written none of the code. Inside `allow_inflight_collective_as_graph_input_ctx`, it hangs past
the group's timeout. 0.3.0 was right, and no fix has been tried.

**Cause.** The deferred call is registered on the result's storage (`client/torch/runner.py`). The backlog's thread then calls
`trigger_wait()` (`order.py`), which waits for every work there, that one included.

**Test.** `test_an_eager_call_takes_a_registered_functional_result` in `tests/torch_backend/test_open_bugs.py`, which is expected to fail.
