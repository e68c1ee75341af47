# A number that is set beside a file is not put back

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** The plain functions that the loop calls are not read.

**Fix.** The number is put back if the process still has the very value that it was saved beside. Another process keeps its own number, as before, but raises if the number has been seen to change alone.

**Cost.** That refusal comes only on a spare, and not when the change is made.

**Tests.** `test_a_number_beside_a_lock_is_put_back_if_a_function_changes_it` and `test_a_spare_refuses_a_changed_number_whose_lock_it_lacks` in `tests/torch_backend/test_reached_edges.py`.
