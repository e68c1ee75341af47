# A rank that left a `Job`'s loop alone and called `sys.exit(0)` ended as if all were well

A tester, which is a model, suspected it from the code.

**Cause.** On `sys.exit(0)`, the `Job` suppressed the errors of closing.

**Fix.** It raises them, as at the end of the block.

**Test.** `test_a_rank_that_breaks_alone_meets_no_call_of_a_step[and_exits]` in `tests/torch_backend/test_outliving.py`.
