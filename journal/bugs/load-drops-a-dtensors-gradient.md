# A load dropped the gradient of a DTensor that the loop had made

Found by the model that fixed [the same for plain tensors](load-drops-a-retained-gradient.md), and shown by another in one process. If a module kept such a DTensor, a leaf or an activation, its `grad` was `None` after a load, with no error. A leaf lost `requires_grad` and its hooks too.

**Cause.** Only a plain tensor was pickled with its fields. Of a DTensor the image had the shard and its placements.

**Fix.** A DTensor is pickled with the same fields. So one with an attribute that cannot be saved is now refused, as a plain tensor is. A tester (a model) met that with a hook that writes to a file, which 0.5.0 ran. The changelog has the upgrade step: the old bug was silent.

**A failed try.** That alone made a load hang on two ranks. The gradient of a replicated leaf can be partial, and PyTorch's `clone` reduces a partial DTensor, in a call that the other rank did not make. A load now clones only the shard.

**Tests.** `test_a_dtensor_that_the_loop_made_comes_back_with_its_gradient` and `test_a_partial_gradient_comes_back_unreduced` in `tests/torch_backend/test_beside_the_state.py`.
