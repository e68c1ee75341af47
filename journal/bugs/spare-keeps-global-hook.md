# A spare kept a global hook for ever

**Found by** a tester, which is a model, on real processes. The loop renewed the hook in each step. After one kill the weights were wrong, with no error.

**Cause.** An image had PyTorch's tables of global hooks, but not the loop's handle.

**Fix.** Saving those tables is undone. The variables of a global hook are still followed.

**Later.** Such hooks are [taken back or refused](global-hook-not-taken-back.md) without saving the tables.

**Test.** `test_a_spare_gets_no_global_hook_that_it_could_not_remove` in `tests/torch_backend/test_bystanders.py`.
