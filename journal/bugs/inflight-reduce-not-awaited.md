# `wait_tensor` does not wait for a `reduce`, except on its root

Found by a model, by comparing the backend with PyTorch's `ProcessGroup.hpp`. Inside `allow_inflight_collective_as_graph_input_ctx`,
`wait_tensor` returned at once on the other ranks. A program that then reused the tensor could change the root's sum.

**Cause.** A call was registered on its outputs, and those ranks have none. PyTorch registers a `reduce` on its tensors everywhere.

**Fix.** So does the backend.

**Test.** `test_a_reduce_is_waited_for_where_it_only_reads` in `tests/torch_backend/test_registry.py`.
