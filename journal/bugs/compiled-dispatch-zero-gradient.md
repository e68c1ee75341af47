# Compiled experts' calls gave no gradient to a tensor that was filled through a view

Found by a tester, a model that had written none of the code. With `x[:n].copy_(h)` before a dispatch, `h` got 0 for 12. So did experts'
results that were filled that way, and a module exported from inputs that needed no gradient. 0.3.0 was right: the fix for [idle
experts](idle-expert-rank-breaks-backward.md) brought this.

**Cause.** The flags that say which gradients must travel were read from `requires_grad` while Dynamo traced, and Dynamo does not refresh that
on a base whose view is written. An exported program kept the flags of its example.

**Fix.** The operators' autograd kernel sets the flags, in the same call that records the backward step (`_tell_needs` in
`client/torch/experts/operators.py`). So a step that needs a gradient has always asked for it.

**Tests.** `tokens_filled_through_a_view`, `results_filled_through_a_view` and `exported_without_gradients_and_trained` in
`tests/torch_backend/compiled_experts.py`.

**Costs and other tries.** One more Python kernel in each eager call. A composite operator around the real one was considered, but a decomposed
export would have frozen its flags again.
