# int16 split sizes overflowed

Found by a tester, a model that had written none of the code. 100 rows of 512 wrapped, and the call was refused.

**Cause.** They were multiplied in their own numpy type.

**Fix.** They become Python integers as the call is made.

**Test.** `test_narrow_split_sizes_do_not_overflow` in `tests/torch_backend/test_queued.py`.
