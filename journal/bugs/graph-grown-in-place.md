# A loss silently cuts a graph that grew in place

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** Only new tensors are guarded.

**Fix.** Given tensors are guarded too. What is exempt is the node that a tensor's base had before the loop, and no longer the tensor.

**Test.** `test_a_graph_that_grows_in_place_across_steps_is_refused` in `tests/torch_backend/test_reached_edges.py`.
