# A restore let a revoked user in again

Found by a tester, a model that had written none of the code. The backup was from before the `revoke`.

**Cause.** Revocations were only in the store, while grants need no record.

**Fix.** `revoke` and the leader also note each in the cluster's folder, and every controller gives its folder's notes to the leader as it starts. One
that was made from another machine, while the controllers' folders are read-only, must be made again.

**Test.** `test_a_backup_of_0_3_restores_with_its_revocations_and_with_later_ones`.
