# A hook that the loop added stopped seeing its trainer's changes after a loss

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** The trainer had no path, so it was pickled by value.

**Fix.** It has a path again.

**Test.** `test_a_later_hook_stays_bound_to_its_trainer` in `tests/torch_backend/test_reached_edges.py`.
