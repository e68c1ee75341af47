# A spare with more ranks was never used

Found by a tester, a model that had written none of the code.

**How it showed.** With a process for each host, the job gave up beside an idle spare.

**Cause.** A process could take only as many ranks as it had.

**Fix.** It takes up to so many.

**Test.** `test_a_spare_with_more_ranks_takes_a_smaller_place` in `tests/client/simulation/test_custody.py`.
