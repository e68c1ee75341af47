# A second lost rank got only the rest of the first one's time

Found by a tester, a model that had written none of the code.

**How it showed.** The job gave up on a rank that had been missing for 10 s of its 40.

**Cause.** There was one deadline for all.

**Fix.** Each missing rank has its own.

**Test.** `test_each_lost_rank_has_the_whole_time_to_return` in `tests/client/simulation/test_custody.py`.
