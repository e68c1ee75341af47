# DDP's built-in `FP16_COMPRESS` hook fails an internal assertion

Found by a tester, a model that had written none of the code. The first backward pass raised on every rank, where Gloo trains. 0.3.0 did so too.

**Cause.** The hook is C++, and reads its all-reduce's future as a list of tensors. A future that Python makes holds a Python object.

**Fix.** For a Timeweave group, DDP registers PyTorch's Python hook that does the same sums (`client/torch/interop/hooks.py`). TorchScript can make a
typed future, but its callbacks would share a small pool of threads, and PowerSGD's wait there for other calls. That was not built.

**Test.** `test_hooks` in `tests/torch_backend/test_like_gloo.py` compares the gradients with Gloo's, bit for bit.
