# A step that counted was denied after 256 reforms

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** A rank that came back after 300 reforms was told that its last step did not count. The others had returned from
it.

**Cause.** The record kept the ends of the last 256 generations, and the client took no answer for no.

**Fix.** The record also keeps each generation that a rank which was left out may come from, until that rank is back or replaced.
If there is still no answer, `counted` is neither true nor false, and testing it raises `OutcomeUnknown`. `None` would have been
false in every loop.

**Test.** `a_rank_returns_after_many_reforms` in `tests/client/simulation/test_elastic.py`, which also catches the bug when it is
planted again. Also `test_a_verdict_that_nobody_knows_is_neither_true_nor_false` in `tests/client/test_reform_rules.py`.

**Cost.** Up to four numbers in the record for each absent rank.
