# DDP left a gradient unreduced after a failure

**The problem.** DDP reduces a gradient only if some rank has used its parameter since the last reduction. Resetting DDP after a failure clears that record, and a spare never had it.
So a layer that only earlier steps' `no_sync` passes had used kept each rank's own gradient, and the ranks' weights parted. A model found this by reading.

**A first test passed, wrongly.** It added up three steps, and the copies lag by one. The state went back to the first of them, which used the layer again. With a longer gap the weights differed.

| Option | Outcome |
|---|---|
| Refuse a step that ends unreduced, as for FSDP | Refuses the usual loop of one micro-batch a turn |
| Mark every parameter that has a gradient | A trainer that clears gradients as a step begins would have marks with no gradient |
| Keep a second record in the state, and mark those parameters again by a backward pass that adds nothing | Chosen |

**That pass first ran the program's hooks too.** One on a parameter got None for a gradient and raised, and one after accumulation changed the gradient twice. They are now taken off meanwhile.

**Tests.** The two habits with `Gated` in `tests/torch_backend/habits.py`.
