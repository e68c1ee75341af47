# After an upgrade, a plain job that had gone A, B, A could not be rolled back

Found by a tester, which is a model.

**Cause.** A's plan is older than B's, and was given after it. That was taken for a sign that it had been a group of B's.

**Fix.** A plan that any submit explains is no such sign.

**Cost.** A job whose second group was later submitted alone leaves the same records. Its rollback is no longer refused, but [says that it may lack groups](upgraded-rollback-claims-whole-job.md).

**Test.** The second case of `test_a_version_whose_groups_were_not_listed_is_neither_refused_nor_called_whole`.
