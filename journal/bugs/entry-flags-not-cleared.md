# A hook is lost if its flag is in a `defaultdict` or is removed from a set

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** Only added entries of exact types are flags.

**Fix.** None was tried.

**Test.** `test_a_flag_in_a_defaultdict_or_taken_from_a_set_is_put_back` in `tests/torch_backend/test_reached_edges.py`.
