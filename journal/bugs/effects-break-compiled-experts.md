# Some programs with compiled experts no longer compiled

Found by a tester, a model that had written none of the code. `torch.cond` and `activation_memory_budget=0` failed, as did a model in DDP with two
buckets under `aot_eager`. 0.3.0 was right.

**Cause.** The fix for [swapped layers](compiled-experts-swapped.md) gave the operators an effect. PyTorch threads a token for that through a
graph's inputs and outputs, and each of these features lost count of it.

**Fix.** The operators are pure again. One pass over each graph that AOTAutograd traces (`client/torch/experts/ordering.py`) hands each call an
empty result of the one before, keeps every call alive, and has the results saved. A `cond` or a loop with calls inside counts as one call.
Inductor still takes them all for collectives.

**Tests.** `branches`, `memory_budgets`, `memory_budget_with_sizes_from_data`, `ddp_with_several_buckets` and `equal_calls_and_unused_results` in
`tests/torch_backend/compiled_experts.py`. `random_experts.py` there compares seeded programs with the same sums made without calls.

**Costs and other tries.** Importing the experts wraps five private functions of the compiler (`patches.py`), so these tests run on both
supported versions of PyTorch. Marking the calls themselves as side effects would have let the partitioner copy them into the backward graph.
Marks that are set while tracing get overwritten, hence a pass. Random programs then found that 2.13 can ignore what must be saved under a tight
budget, and that weighing an `item()` there leaves Inductor a size that nothing defines. The DDP case passed at first only because, without
`fullgraph`, a dispatch is never in a graph.
