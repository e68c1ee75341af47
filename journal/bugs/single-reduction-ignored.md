# `allow_multiple_reduction=False` was ignored

Found by a tester, a model that had written none of the code. Sums lost terms to rounding.

**Cause.** `**tuning` took any keyword.

**Fix.** Such a combine sends float32, and rounds once, after the bias. Both buffers now list the keywords that they may ignore, and refuse all others. Reading DeepEP's signatures for more of the kind showed `do_handle_copy`: a handle now has its own copy of the ids.

**Test.** `test_an_argument_is_honoured_or_refused[a_single_reduction_rounds_once]` in `tests/torch_backend/test_deep_ep.py`.

**Cost.** Twice the bytes, for those who ask for it.
