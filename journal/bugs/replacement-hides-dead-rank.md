# A replacement made a dead rank look late

Found by a tester, a model that had written none of the code. A call in a subgroup from before the reform waited for the whole arrival timeout.

**Cause.** Life was kept by rank, and the new process answered for the old.

**Fix.** An agent keeps the process before under a name of its own, and answers with that one's life for subgroups of earlier generations.

**Test.** `test_a_replacement_does_not_stand_in_for_a_rank_in_an_older_subgroup` in `tests/simulation/test_one_deadline.py`.
