# A module's `array.array` or `ContextVar` was not put back

**Found by** a model, as it worked on [weak tables](weak-table-not-put-back.md). A repeated step counted twice, with no error.

**Cause.** Their values are in no attribute.

**Fix.** Both are read and written in place. A large array that only a hook names is watched, as one of numpy's is.

**Limits.** Only the token of its first assignment can unset a `ContextVar`. So a return to before then is refused if a module holds it and it has no default. One that only a hook names stays set, since a logger's is set before each use, and a refusal would end those jobs.

**Tests.** `test_a_modules_array_or_context_variable_is_put_back` and `test_a_context_variable_that_cannot_be_unset_again_is_refused`. `test_a_hooks_context_variable_without_a_default_is_unset_again` is expected to fail.
