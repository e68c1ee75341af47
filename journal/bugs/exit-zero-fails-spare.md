# `sys.exit(0)` inside a `Job` made its spares raise

A tester, which was a model that had written none of the code, found it. They were told that the job had ended in an error.

**Cause.** Any exception that left the block counted as a failure.

**Fix.** An exit with no error closes the `Job` as usual.

**Test.** `test_calls_are_allowed_after_all_ranks_data_has_run_out_in_a_step` in `tests/torch_backend/test_outliving.py`.
