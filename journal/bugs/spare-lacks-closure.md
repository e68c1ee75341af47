# A spare could not load a hook whose variable another closure had shared

A tester, which is a model, suspected it from the code. The spare raised that the variable was missing.

**Cause.** The variable was named after a closure that only the lost process had made.

**Fix.** A variable of a running function is named after that function first.

**Test.** `test_a_spare_may_lack_a_closure_that_shared_a_hooks_variable` in `tests/torch_backend/test_unnamed.py`.
