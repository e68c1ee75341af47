# A functional result was read before it was there

Found by a tester, a model that had written none of the code. The program saw 1 for 11 after passing the result to a queued call.

**Cause.** The backend's thread took PyTorch's one wait for it, so the program's own use waited for nothing.

**Fix.** The call is ordered behind the result's maker, and takes the wait only once that has succeeded.

**Test.** `test_a_queued_call_leaves_a_functional_results_wait_alone` in `tests/torch_backend/test_queued.py`.

**Costs and other tries.** Never taking the wait would leak each result that is only passed on. Another backend's open result is still waited for by
the caller, as on Gloo.
