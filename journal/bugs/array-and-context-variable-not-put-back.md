# A module's `array.array` or `ContextVar` was not put back

**Found by** a model, as it worked on [weak tables](weak-table-not-put-back.md). A repeated step counted twice, with no error.

**Cause.** Their values are in no attribute.

**Fix.** Both are read and written in place. A large array that only a hook names is watched, as one of numpy's is. The fix was once undone [with others](filling-in-place-broke-ordinary-loops.md), though no find was due to it.

**Limits.** Only the token of its first assignment can unset a `ContextVar`, and the program has that. So one with no default stays set after a return to before then. The first fix refused that return, which would end a job whose module sets the variable before each use.
One that only a hook names is not put back. The first fix did that, but such a variable mostly labels a log, and would be [parted from the data that it guards](spare-trains-on-old-data-set.md).

**Cost.** The arrays are copied in each step. That was not timed.

**Tests.** `test_a_modules_array_or_context_variable_is_put_back` and `test_context_variables_that_are_set_before_use_cost_nothing` in `tests/torch_backend/test_ordinary_loops.py`. `test_a_hooks_context_variable_without_a_default_is_unset_again` is expected to fail.
