# A load dropped the gradient that an activation had retained

Found by a tester, a model that had written none of the code. Release 0.5.0 had it too.

**How it showed.** A module kept an activation with `retain_grad()`, and read its `grad` in the next step. After a lost host that was `None`, which gave other weights or a `TypeError`.

**Cause.** Only the gradients of leaves were saved.

**Fix.** So is that of any tensor that retains one. A DTensor that the loop has made needed [a fix of its own](load-drops-a-dtensors-gradient.md).

**A bug of the first fix.** Another tester, also a model, shrank the activation after the backward pass, by `h.data = h.data.half()` or `torch.empty(0)`. The gradient no longer fitted, and the load raised `RuntimeError`. A gradient that PyTorch refuses now borrows its tensor's data while it is assigned.

**Test.** `test_a_kept_activation_comes_back_with_its_retained_gradient` in `tests/torch_backend/test_beside_the_state.py`.
