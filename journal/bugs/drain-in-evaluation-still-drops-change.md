# A drain in an evaluation still dropped a change

Found by a tester, a model that had written none of the code.

**How it showed.** A rate that was set after an evaluation was missing on the drained rank, with no error.

**Cause.** The first fix compared whole sections, over the whole time between the model's runs, and only among holders.

**Fix.** Each process reports which arrays changed after which run, even of a state that it does not hold. A holder that missed a run and one of those changes gives up that section. It costs about two more digests of a waiting state for each run of another. A write that leaves the stand-in's array as it was is not seen.

**Test.** `test_a_change_that_a_drained_rank_missed_is_not_dropped` in `tests/client/simulation/test_missed_runs.py`.
