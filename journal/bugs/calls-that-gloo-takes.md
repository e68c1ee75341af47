# Seven calls that Gloo takes failed or differed

Found by a tester, a model that had written none of the code. Conjugated and negated views, compiled `batch_isend_irecv`, sparse tensors in inference
mode, keywords, a tensor as a tag, and a reduce's future.

**Cause.** The backend bypasses the dispatcher and the bindings, which do these conversions for Gloo.

**Fix.** Lazy views run on plain copies. The batch has a kernel in Python. The short forms' keywords and anything with `__index__` are taken.

**Test.** `tests/torch_backend/like_gloo.py`.
