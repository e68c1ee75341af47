# One quiet row of a matrix lifted the step's limit

Found by a tester, a model that had written none of the code. A step of 1 s behind a port at 1% was not failed in 75 s.

**Cause.** The quiet host scaled the whole planned time by its own row's growth, 4,000 times, and the root took the longest estimate.

**Fix.** Once a step with counts or tokens has moved for a second, the root asks each host for its bytes on each link, and times the step by their sum
(`exchange/duration.py`). A host's own estimate, which also paces it, is capped by the mean row's growth.

**Costs.** One more status from each host, in such steps only.

**Test.** `test_a_quiet_row_of_the_planned_matrix_does_not_lift_the_steps_limit` in `tests/simulation/test_real_counts.py`.
