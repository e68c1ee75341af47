# A rollback that changed a pinned job said "rolled back already"

Found by a tester, which is a model. The result was right.

**Cause.** The command compared versions, and then also counts of like groups, but not the hosts that are in no group.

**Fix.** A job's description has a digest of all that a submit can change besides its schedules, and the command compares that.

**Test.** `test_a_rollback_that_changes_only_idle_hosts_is_not_called_a_repeat`.
