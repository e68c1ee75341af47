# A rank whose experts got no token broke the backward pass

Found by a tester, a model that had written none of the code. With frozen inputs it skipped a backward call. Under `checkpoint` it recomputed later
than the others.

**Cause.** Each rank's own graph decided which collective calls it made, and when.

**Fix.** Ranks agree going forward on the gradients that any of them needs, and all get a graph if one does. Each backward step first reads a saved
tensor, so all recompute at the same place. A graph cannot ask, so a call [leaves it](frozen-compiled-experts-disagree.md) to do so. Between whole graphs,
[all ranks join](frozen-layers-idle-rank.md).

**Test.** `idle_ranks_go_backward` in `tests/torch_backend/uneven_experts.py`, and `only_what_some_rank_needs_has_a_graph` there.

**Costs and other tries.** The dispatch's flags travel in spare bits. A combine takes one more small step when autograd records and no input of the
dispatch needs a gradient. A checkpointed region now always repeats its combine. Giving every output a graph would have been simpler, but breaks
`.numpy()` in inference.
