# After an upgrade, a rollback skipped a submit that changed only the number of like groups

Found by a tester, which is a model. The job had been rolled back to a version from 0.5.0. The next rollback returned an older workload on other hosts.

**Cause.** 0.5.0 stored no such counts, and [a submit was then taken for no change](rollback-after-upgrade-stays.md).

**Fix.** It counts as a change, so a rollback returns what the job had before it, and says that this may lack groups. Only if the rollback to the version before is refused anyway does that refusal stand.

**Test.** `test_a_rollback_says_what_it_may_lack_and_skips_no_submit`.
