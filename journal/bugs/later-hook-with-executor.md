# A later hook of an object with an executor was refused

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** The object had no path, so it was pickled.

**Fix.** It has a path again.

**Test.** `test_a_later_hook_may_belong_to_an_object_with_an_executor` in `tests/torch_backend/test_reached_edges.py`.
