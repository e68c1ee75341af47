# A `Job` made the state's tensors unresizable

A tester, which was a model that had written none of the code, found it. Quantization-aware training crashed in step 0.

**Cause.** Saving called `Tensor.numpy()`, which marks the storage for good.

**Fix.** It borrows the memory as the backend's calls do.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[ResizesBuffers]` in `tests/torch_backend/test_saving.py`.
