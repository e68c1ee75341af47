# Between two whole graphs, a rank that got no row went backward alone

Found by a tester, a model that had written none of the code. Dispatch and combine were compiled apart with `fullgraph=True`, in frozen layers under
a trained head. 0.3.0 was right.

**Cause.** As in [frozen-compiled-experts-disagree](frozen-compiled-experts-disagree.md), but a whole graph cannot be left.

**Fix.** If a combine's route comes from outside its graph, every rank supposes that some rank trains, and not only an idle one. So all go backward
alike.

**Test.** `calls_in_separate_graphs_with_an_idle_rank` in `tests/torch_backend/compiled_experts.py`.

**Costs and other tries.** Such a combine's result needs a gradient whenever autograd records, so frozen inference wants `torch.no_grad()`. Supposing
on no rank would fail a rank that leaves out trained experts. Detaching the results after the graph has run could drop a real gradient.
