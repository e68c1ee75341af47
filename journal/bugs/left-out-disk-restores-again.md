# A backup on an absent controller was put in force at a later start

**Found by.** A model tester.

**How it showed.** A backup was restored on controller 2, whose machine stayed down, and again on controller 0. The operator ran `recover --without 2`. When all three started later, the backup was put in force a second time, and an acknowledged job was gone.

**Cause.** A pending copy outranked every disk unless one of them listed its era as ended. Only the disks that a founding met got listed.

**Fix.** See [the design](../pending-restores.md). The same rule closes the tester's lead on `rekey`, after which another cluster's pending disk outranked all.

**Test.** `test_a_restore_on_a_controller_that_was_left_out_undoes_nothing_later`, and the tests of doubtful backups in `tests/storage/test_lineage.py`.
