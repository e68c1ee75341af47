# A dispatch with a handle counted its tokens again

Found by a tester, a model that had written none of the code. `cumulative_local_expert_recv_stats` doubled going backward.

**Cause.** The totals grew at every dispatch.

**Fix.** Only one that routes adds to them.

**Test.** `test_an_argument_is_honoured_or_refused[a_handle_counts_no_token_again]` in `tests/torch_backend/test_deep_ep.py`.
