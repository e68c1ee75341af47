# In a nested compile region, experts and routers got no gradients

Found by a tester, a model that had written none of the code. The forward pass was right, nothing raised, and no parameter of the layer had a
gradient. 0.3.0 was right.

**Cause.** The operators had an effect, and autograd lost track of a region with one.

**Fix.** They have [none now](effects-break-compiled-experts.md). A region that makes calls also becomes part of its caller's graph, since
each rank could otherwise drop or reorder whole regions (`client/torch/experts/patches.py`).

**Test.** `nested_regions` in `tests/torch_backend/compiled_experts.py`.

**Cost.** Such a region is compiled once for each use.
