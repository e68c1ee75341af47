# A `Job` cut gradients loose from a trainer's flat buffer

A tester, which was a model that had written none of the code, found it. With no fault, the all-reduce summed zeros and the weights were wrong.

**Cause.** Loading assigned a new tensor to each `.grad`, and a `Job` loads its own image before step 0.

**Fix.** An image says where each tensor lay: in which storage, at which offset and with which strides. Loading fills that memory (`client/torch/layout.py`). This replaces the special cases for shared buffers and rates.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[KeepsGradientsInOneTensor]` in `tests/torch_backend/test_saving.py`.
