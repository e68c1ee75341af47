# Sending one column and receiving another hung

Found by a tester, a model that had written none of the code. Both ranks of a halo exchange waited until the timeout.

**Cause.** Only the views' first and last addresses were compared.

**Fix.** Views whose ranges cross are compared byte by byte.

**Test.** `test_views_that_share_no_byte_do_not_wait` in `tests/torch_backend/test_queued.py`, and `columns_are_exchanged` in
`tests/torch_backend/like_gloo.py`.
