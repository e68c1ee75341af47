# A spare kept a global hook for ever

**Found by** a tester, which is a model, on real processes. The loop renewed the hook in each step. After one kill the weights were wrong, with no error.

**Cause.** An image had PyTorch's tables of global hooks, but not the loop's handle.

**Fix.** Saving those tables is undone. The variables of a global hook are still followed.

**Cost.** A global hook that the loop adds is again neither taken back nor given to a spare: `test_a_global_hook_that_the_loop_adds_is_taken_back` is expected to fail.

**Test.** `test_a_spare_gets_no_global_hook_that_it_could_not_remove` in `tests/torch_backend/test_bystanders.py`.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `global_hook` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
