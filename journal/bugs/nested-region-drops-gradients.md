# In a nested compile region, experts and routers get no gradients

**Open.** Found by a tester, a model that had written none of the code. The forward pass is right, nothing raises, and every parameter of
the layer has no gradient, under Inductor and `aot_eager`. 0.3.0 was right. No fix has been tried.

**Cause.** The operators now have an effect (`client/torch/experts/ordering.py`). By reading, PyTorch 2.13's `invoke_subgraph` then returns
a list, which autograd does not track. At the least the calls should be refused there while gradients are on.

**Test.** `test_experts_in_a_nested_compile_region_get_their_gradients` in `tests/torch_backend/test_open_bugs.py`, which is expected to
fail.
