# Hooks that were compiled into a graph lost a dispatch's key

Found by a tester, a model that had written none of the code. With hooks for saved tensors that are `GraphModule`s, `backward()` said that the route's
original had been freed. 0.3.0 did the same, and the fix for [checkpoints](checkpoint-of-compiled-experts.md) brought it back.

**Cause.** AOTAutograd applies such hooks to every saved tensor that the backward graph may overwrite, even one that is meant to bypass hooks.

**Fix.** Keys and tickets are never among those (`client/torch/experts/patches.py`).

**Test.** `hooks_that_are_compiled_in` in `tests/torch_backend/compiled_experts.py`.

**What remains.** PyTorch's private `saved_tensors_hooks_filtering_mode` can still hand them to such hooks. That was read in its source, not tried, so it has no test.
