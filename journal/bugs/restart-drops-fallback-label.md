# A receipt lacked its label if a restart settled the step

A model that was fixing [another bug](long-call-not-labelled.md) found it by reading.

**Cause.** A long call with counts is labelled as it commits. A rank that missed the commit returned on the resumption, with the receipt that it had.

**Fix.** A rank that saw the commit says whether the step was a fallback, and the resumption tells all.

**Test.** `test_a_label_that_came_with_the_commit_reaches_a_rank_that_missed_it` in `tests/client/simulation/test_resuming.py`.
