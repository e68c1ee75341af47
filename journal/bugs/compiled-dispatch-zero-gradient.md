# Compiled experts' calls give no gradient to a tensor that was filled through a view

**Open.** Found by a tester, a model that had written none of the code. With `x[:n].copy_(h)` before a dispatch, `h` gets 0 for 12. So do
experts' results that are filled that way while tokens and router are frozen. 0.3.0 was right: the fix for [idle
experts](idle-expert-rank-breaks-backward.md) and its neighbours brought this.

**Cause.** `client/torch/experts/__init__.py` reads `requires_grad` while Dynamo traces, which does not refresh it on a base whose view is
written. The backward pass trusts those flags, and returns zeros.

**To try.** No fix has been tried. Take the flags from the operator's own autograd context, and raise where a needed gradient was denied.

**Test.** `test_tokens_that_are_filled_through_a_view_get_their_gradient` in `tests/torch_backend/test_open_bugs.py`, which is expected to
fail.
