# A checkpoint around a compiled layer of experts failed

Found by a tester, a model that had written none of the code. The backward pass raised `CheckpointError`. 0.3.0 was right.

**Cause.** To outlive hooks that copy saved tensors, a compiled dispatch's key held its pickled handle. That length differed between a call and
its recomputation. A compiled rank also went backward with the recomputed calls' keys, and an eager rank with the first ones.

**Fix.** A key is one number again. A graph keeps keys and tickets beside its saved tensors, where no hook sees them, just as eager code does.

**Tests.** `checkpoint_outside`, `checkpoint_outside_with_one_rank_eager` and `compiled_autograd` in `tests/torch_backend/compiled_experts.py`.

**Costs and other tries.** Nothing is pickled now. Padding the key would not do, since a routing travels in one of two forms, by the calls before
it. The fix at first broke compiled autograd, which overlooks tensors that are kept this way; `client/torch/experts/patches.py` hands them to it.
