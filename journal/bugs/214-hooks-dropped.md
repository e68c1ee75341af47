# On PyTorch 2.14, a group's hooks are accepted and never run

Found by a tester, a model that had written none of the code. Pre and post hooks saw no call, and `NanCheckHook` let a NaN through.

**Cause.** PyTorch runs them in its dispatcher's kernels, which the backend bypasses.

**Fix.** The process group keeps the hooks and runs them itself (`client/torch/interop/observers.py`), and `NanCheckHook.attach` turns on the backend's own
check. A work also gives its sequence number. Hooks that a C++ extension registers still do not run, as Python cannot reach them.

**Test.** `test_hooks` in `tests/torch_backend/test_like_gloo.py` compares what the hooks see with Gloo, on 2.14.
