# Whole graphs fail if only some ranks' inputs need gradients

Found by the model that rewrote the operators. With `fullgraph=True`, one rank trains its experts and another has them frozen, and no tokens need a gradient.
Only the first goes backward, and all fail with "calls do not match". So does 0.3.0.

**Cause.** A graph has a backward pass or none from the time that it is compiled. Eager code asks the other ranks at each call.

**Open.** Giving every graph a backward pass would give the results of frozen layers a gradient, and break `.numpy()` on them. Without `fullgraph`, the call
[leaves the graph](frozen-compiled-experts-disagree.md) and asks.

**Test.** `test_ranks_may_differ_going_backward[whole_graphs_of_which_one_trains]` in `tests/torch_backend/test_compiled_experts.py` is expected to fail.
