# A move for a drain was not reported

Found by a tester, a model that had written none of the code.

**How it showed.** It was in neither `status`, `why` nor `job_moves`, so the last move listed put the rank on a host that it had left.

**Cause.** Only moves that had been ordered were stored, and a drain needs no order.

**Fix.** The reform that makes such a move stores it.

**Cost.** None.

**Test.** `test_a_drains_move_is_listed_with_the_others` in `tests/client/simulation/test_who_goes_on.py`.
