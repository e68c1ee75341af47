# An error that a leaving rank passed on named a healthy rank

A tester, which was a model that had written none of the code, found it. [The fix before it](healthy-rank-has-left.md) had caused it.

**Cause.** The quoted error had its own group's rank numbers, and was read with another's.

**Fix.** The quote keeps its hosts, and loses its rank numbers. They cannot be translated, since it may itself quote a program's or a third group's words.

**Test.** `test_a_rank_that_leaves_for_an_error_in_another_group_passes_on_its_cause` in `tests/client/simulation/test_lost_agent.py`.
