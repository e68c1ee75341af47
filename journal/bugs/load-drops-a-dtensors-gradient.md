# A load drops the gradient of a DTensor that the loop has made

Found by the model that fixed [the same for plain tensors](load-drops-a-retained-gradient.md), and shown by another in one process. If a module keeps such a DTensor, a leaf or an activation, its `grad` is `None` after a load, with no error.

**Cause.** Only a plain tensor is pickled with its fields. Of a DTensor the image has the shard and its placements.

**A failed try.** `_reduce_tensor` pickled a DTensor with the same fields as a plain tensor. The test passed, but a load hung on two ranks. The gradient of a replicated leaf can be partial, and `Contents.set` clones each new tensor. PyTorch's `clone` reduces a partial DTensor, in a call that the other rank did not make. By the code, a partial DTensor that a module keeps meets that today too.

**Not fixed.** A second try also cloned only the shard. Two ranks with tensor parallelism or FSDP then gave the same bits with loads as without. It was left out only for lack of time to run all tests of FSDP in `test_outliving.py`, whose optimizers' state takes this path. The three that were run passed.

**Test.** `test_a_dtensor_that_the_loop_made_comes_back_with_its_gradient` is expected to fail.
