# `place` printed a false bound for a dispatch

Found by a tester, a model that had written none of the code. It was above a verified finish, and `plan` refused the folder that `-o` wrote.

**Cause.** It bounded one copy of a token for each host, and saved the workload as an all-to-all.

**Fix.** A dispatch is bounded by its tokens, in `job show` and `explain` too. A `varying` matrix's bound is never above the given matrix's. The
folder keeps the source's keys, and its other groups.

**Test.** `test_place_prints_true_bounds_and_writes_a_folder_that_can_be_planned` in `tests/plan/test_bounds_and_limits.py`.
