# `shrink_group` hung if a second host had died

A tester, which was a model that had written none of the code, found it. The error had named only one of the two.

**Cause.** The new launch waited for the dead rank as for a late one.

**Fix.** The ranks first meet in a subgroup of the old launch, whose agents know a loss. Its error names the ranks that were left out as well, so the same call can be repeated.
`_reconfigure` may take in new processes, so nothing can watch them. It now waits for 28 s unless it is given a timeout.

**Test.** `test_after_a_loss[ddp_shrinks_by_two]` in `tests/torch_backend/test_losing.py`.
