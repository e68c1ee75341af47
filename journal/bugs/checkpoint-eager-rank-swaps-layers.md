# One rank ran a compiled checkpoint eagerly, and tokens went through another layer's experts

Found by a tester, a model that had written none of the code. Without `fullgraph`, Dynamo gave up a checkpointed layer on one rank alone, which
logged there or had reached the limit of recompilations. With frozen experts `backward()` gave 72 for 120. 0.3.0 was right.

**Cause.** A graph saves the calls in its checkpoints, and eager code repeats them. The repeated calls looked like new ones, and paired with the
other ranks' next forward pass.

**Fix.** Wherever Dynamo may give up, a checkpoint with calls in it runs eagerly on every rank (`client/torch/experts/tracing.py`). A call that is
repeated going backward also says so in its label, and pairs only with another such.

**Tests.** `checkpoint_that_only_one_rank_can_compile`, `checkpoint_of_a_region_with_one_rank_eager` and
`repeated_call_never_pairs_with_a_new_one` in `tests/torch_backend/compiled_experts.py`.

**Costs and other tries.** Only `fullgraph=True` compiles such a checkpoint. A program that asks for that on some ranks only fails with "calls do not
match". Having eager checkpoints save the calls too would have cost every program that memory. The mismatch was known before the find, and wrongly
taken to be always loud.
