# Calls after the loop failed if all ranks had left it on `StopIteration`

A tester, which was a model that had written none of the code, found it. They raised "aborted".

**Cause.** An exception in `with step:` aborts the groups, and leaving the loop renewed none.

**Fix.** Leaving [makes new subgroups](lone-break.md).

**Test.** `test_calls_are_allowed_after_all_ranks_data_has_run_out_in_a_step` in `tests/torch_backend/test_outliving.py`.
