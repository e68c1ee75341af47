# Sparse and list all-reduces added 16-bit floats in 16 bits

Found by a tester, a model that had written none of the code. In bfloat16, 256 + 1 + 1 + 1 + 1 gave 256.

**Cause.** Both summed in the tensor's own type.

**Fix.** Both travel and are summed as float32, and are rounded once.

**Test.** `half_floats_are_rounded_once` in `tests/torch_backend/like_gloo.py`.

**Costs and other tries.** Twice the bytes for these calls. If one rank passes several 16-bit tensors, all must, or the calls do not match.
