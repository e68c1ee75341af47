# The next launch refused a state that was whole and the latest

A fix caused it, and no release had it. Found by a tester, a model that had written none of the code.

**How it showed.** A rank gave up while the controller was down, and pickled its `State`.

**Cause.** A state that the job may have gone on without was treated as one that it had.

**Fix.** Doubt only hides `state.rank`. A copy in another process counts as new, as it did.

**Test.** `test_a_state_that_was_only_doubted_begins_the_next_launch` in `tests/client/simulation/test_rank_and_state.py`.
