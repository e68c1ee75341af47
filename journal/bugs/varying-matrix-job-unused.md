# A job with a `matrix` and `varying` never ran its schedule

Found by a tester, a model that had written none of the code. Calls with exactly the matrix's counts ran another one, even when it was pinned.

**Cause.** Such a demand was made to serve no key.

**Fix.** It serves every call with counts, and plain calls near its mean row.

**Test.** `test_calls_with_counts_take_the_schedule_of_a_matrix` in `tests/control/test_fitting.py`.
