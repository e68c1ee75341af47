# A spare with arrays of another size ended the job

Found by a tester, a model that had written none of the code.

**How it showed.** Every healthy rank raised `StateError`.

**Cause.** Any difference in shape was raised on all ranks.

**Fix.** The newcomer tells the next reform that it does not fit, and is left out. It stays a spare for other ranks, or raises alone if it fits none. It does not just exit, since the rest might then be too few.

**Test.** `test_a_spare_whose_arrays_cannot_take_the_shard_is_passed_over` in `tests/client/simulation/test_custody.py`.
