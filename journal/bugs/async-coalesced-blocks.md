# Asynchronous calls of two dtypes blocked their caller

Found by a tester, a model that had written none of the code. The 33rd blocked until a late rank came.

**Cause.** The queue counted works, and the group counts their parts.

**Fix.** The queue counts parts.

**Test.** `test_calls_of_several_parts_never_block` in `tests/torch_backend/test_queued.py`.
