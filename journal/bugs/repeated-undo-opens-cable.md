# Repeating a failed undo ended another drain

Found by a tester, a model that had written none of the code. The answer to `drain A:B --undo` was lost, and the repeat opened a cable that had been drained by its index.

**Cause.** An undo of `A:B` had a second meaning once `A:B` was not drained.

**Fix.** Each spelling has one meaning. `A:B` ends its own drain. `A->B`, as `status` names cables, ends all between the two at once.

**Cost.** `drain A:B --undo` no longer ends a drain that was made by index.

**Test.** `test_undoing_the_drain_of_a_pair_leaves_that_of_one_of_its_cables` in `tests/control/test_operator.py`.
