# A number that is set beside a file is not put back

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** The plain functions that the loop calls are not read.

**Fix.** None was tried. An undo would give a spare a flag without its file.

**Test.** `test_a_number_beside_a_lock_is_put_back_if_a_function_changes_it` in `tests/torch_backend/test_reached_edges.py`.
