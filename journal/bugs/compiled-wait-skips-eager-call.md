# A graph's wait skipped an eager asynchronous call

Found by a tester, a model that had written none of the code. Within `allow_inflight_collective_as_graph_input_ctx`, `wait_tensor` returned at once
and the graph read unreduced data.

**Cause.** PyTorch's C++ methods register the call there, and the backend replaces them.

**Fix.** `dispatcher.py` registers it, and takes it out again when the program waits for the work itself.

**Test.** `eager_calls_as_a_graphs_inputs` in `tests/torch_backend/like_gloo.py`.

**Costs and other tries.** `Work.synchronize` does not unregister a work that is written in Python.
