# A call that was refused for its data left the last result in `out`

Found by a tester, a model that had written none of the code. Other refusals marked it.

**Cause.** Both arguments were read in one statement.

**Fix.** `out` is read first. Whatever memory the refused data has is spared.

**Test.** `test_a_call_that_is_refused_for_its_data_marks_its_output` in `tests/client/test_hazards.py`.
