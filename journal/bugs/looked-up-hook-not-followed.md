# The globals of a hook from a list were not put back

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** Hooks that the loop would add were found by reading the source.

**Fix.** `client/torch/latecomers.py` follows each hook as it is really added. An image lists them for a spare, and has their variables whole, since the loop may have changed those before.

**Limits.** A return to before the hook gives its variables the values that they had as it was added.

**Test.** `test_the_globals_of_a_hook_that_the_loop_looks_up_are_put_back`, which now adds its hook while the loop is watched, and the case `in_the_globals_of_a_hook_from_a_table`, in `tests/torch_backend/test_unnamed.py`.
