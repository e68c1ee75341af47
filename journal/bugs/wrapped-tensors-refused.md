# Calls inside `torch.func`, or on wrapper subclasses, broke the group

Found by a tester, a model that had written none of the code. They were refused as having no memory, as were meta tensors.

**Cause.** The dispatcher unwraps them for Gloo, and the backend bypasses it.

**Fix.** Such tensors go through an operator of the backend's own, whose kernel makes the call.

**Test.** `wrapped_tensors` in `tests/torch_backend/like_gloo.py`.
