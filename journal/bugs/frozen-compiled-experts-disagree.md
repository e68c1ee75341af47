# Compiled ranks disagreed on whether frozen layers had a backward pass

Found by the model that rewrote the operators, in reading them. With two frozen layers, a trained head and no `fullgraph`, a rank that got no
row went backward alone, and the calls did not match. A rank whose empty inputs needed no gradient left out a step. An eager call did the same
while another thread compiled.

**Cause.** A graph cannot ask whether other ranks train, so an idle rank [supposed that they did](idle-expert-rank-breaks-backward.md), and
its next layer then needed a gradient that no other rank knew of. And `torch.compiler.is_compiling()` is true on every thread.

**Fix.** A call whose own inputs need no gradient leaves the graph if it may, and asks as in eager code. Whether a call is being traced is read
from its own thread.

**Tests.** `frozen_layers_with_an_idle_rank` and `rank_whose_empty_inputs_need_no_gradient` in `tests/torch_backend/compiled_experts.py`, and
`eager_while_another_thread_compiles` in `uneven_experts.py` there.

**Costs and what remains.** One more graph break at a frozen combine, while autograd records. Two cases still fail with "calls do not match", as
in 0.3.0, and `ranks_that_disagree_going_backward_fail` holds them to that. `autograd.grad(inputs=...)` skips the combine of a rank that left its
experts out, and that rank cannot know which layer an unused input belongs to. And a `checkpoint` inside a whole graph saves its calls, while a
rank that the program leaves uncompiled repeats them.
