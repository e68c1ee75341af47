# A sparse tensor in the state ended a `Job`

A tester, which was a model that had written none of the code, found it. SGD's momentum for a sparse embedding is one.

**Cause.** Saving took every tensor to be dense.

**Fix.** Its indices and values are saved as they are, since coalescing would change later sums.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[HasSparseMoments]` in `tests/torch_backend/test_saving.py`.
