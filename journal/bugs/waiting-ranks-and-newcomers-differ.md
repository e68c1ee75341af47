# Ranks that waited and a newcomer made different calls

Found by a tester, a model that had written none of the code.

**How it showed.** A job that came back to its `min_size` raised that its calls did not match. So did one that had lost two ranks during `restore`, when the first replacement came.

**Cause.** Old members stayed in a loop that waited for all ranks, while a newcomer chose its path afresh.

**Fix.** That loop is gone. Every generation begins in the same way on all ranks, with the check that turns away a newcomer of another kind.

**Cost.** One short call in each generation that waits.

**Test.** `test_a_job_that_has_waited_goes_on_once_it_has_its_min_size_again` and `test_the_first_of_two_replacements_waits_with_the_rest_for_the_second` in `tests/client/simulation/test_rank_and_state.py`.
