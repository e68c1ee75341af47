# A hook was lost with its step if a second hook needed its flag

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** The conditions of all calls in a function were pooled.

**Fix.** Each call's conditions are read alone.

**Test.** `test_a_flag_is_cleared_though_a_second_hook_needs_it` in `tests/torch_backend/test_reached_edges.py`.
