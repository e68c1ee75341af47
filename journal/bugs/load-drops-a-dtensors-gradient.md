# A load drops the gradient of a DTensor that the loop has made

Found by the model that fixed [the same for plain tensors](load-drops-a-retained-gradient.md), and shown by another in one process. If a module keeps such a DTensor, a leaf or an activation, its `grad` is `None` after a load, with no error.

**Cause.** Only a plain tensor is pickled with its fields. Of a DTensor the image has the shard and its placements.

**Not fixed.** No fix has been tried.

**Test.** `test_a_dtensor_that_the_loop_made_comes_back_with_its_gradient` is expected to fail.
