# Matrices whose rows were senders were refused as turned

Found by a tester, a model that had written none of the code. It was a regression of [reading the names of axes](pivot-rows-receive.md). One corner was `bytes to send`, and another `dst` over rows `src0` and `src1`.

**Cause.** Any word of the corner counted, and any short line under it.

**Fix.** Only a whole name of an axis counts, and not against labels that each say their side.

**Test.** `test_other_words_in_a_corner_do_not_turn_a_matrix` in `tests/model/test_nothing_dropped.py`.
