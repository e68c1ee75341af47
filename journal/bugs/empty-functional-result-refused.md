# A call on an empty functional result breaks the group

Found by a tester, a model that had written none of the code. The error blamed a signal's handler, though there was none. 0.3.0 was right.

**Cause.** `admit` in `client/torch/ordering/order.py` found a result's maker by shared bytes, and an empty tensor has none. So it took the result for
another backend's, and waited for it inside the runner that it had entered.

**Fix.** PyTorch's registry now says whose the result is, [without a wait](inflight-call-waits-for-itself.md).

**Tests.** `test_an_eager_call_takes_an_empty_functional_result` in `tests/torch_backend/test_functional_results.py`, and
`test_a_call_on_none_of_a_results_bytes_does_not_wait` in `test_registry.py`.
