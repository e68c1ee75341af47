# The first fix for an absent restore missed a machine that had been replaced

**Found by.** A model tester.

**How it showed.** A backup was restored on controller 2, which stayed down, and on controller 0. An empty machine took the place of 2, so nobody was left out. The old disk returned within the hour, and an acknowledged job was lost. Release 0.7.0 does the same.

**Cause.** The first fix asked whether the others had left that controller out, and not whether they had gone on without that disk.

**Fix.** See [the design](../pending-restores.md). The record of left-out controllers went.

**Test.** `test_a_backup_on_a_disk_that_the_others_went_on_without_is_not_put_in_force_by_itself`.
