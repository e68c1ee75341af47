# A matrix with a column of text was refused for the wrong cause

A lead from a tester, a model that had written none of the code. With its labels last, or a column of remarks, the advice was to write 0 there.

**Cause.** Cells were judged one by one.

**Fix.** The message names the column, and says to move or remove it. A file whose numbers all have spaces between thousands is told of that.

**Not chosen.** Reading such files. With labels at either end, nothing says which heading goes with which column.

**Test.** `tests/model/test_matrix_columns.py`.
