# An overtaken submit with groups was reported as done

Found by a tester, a model that had written none of the code. A second submit with the same first group replaced it, and none of its 40 other groups was planned.

**Cause.** The wait compared only the first group.

**Fix.** As for [a refused one](refused-groups-reported-done.md). A submit also checks that every group's file can be read, and not only the first's.

**Test.** `test_a_submit_whose_other_groups_were_overtaken_fails` in `tests/control/test_whole_jobs.py`.
