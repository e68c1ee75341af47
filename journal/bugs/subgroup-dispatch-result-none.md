# A parent's reform had no result for a subgroup's dispatch that counts

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** After Ctrl-C in a subgroup's `dispatch`, the parent's reform gave `counted=True` and `result=None`.

**Cause.** `counted` could be about a subgroup's call, but `result` came only from the group's own.

**Fix.** Such results are kept in the ledger, so both come from the same one.

**Test.** `test_an_interrupted_call_gives_its_own_result_to_the_reform_if_it_counts` in `tests/client/test_experts.py`, nested.
