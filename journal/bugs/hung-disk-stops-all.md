# A hung disk on the leader stopped the service

Found by a tester, a model that had written none of the code. Its fsync never returned. It stayed ready, so nobody took over.

**Cause.** Readiness did not look at the mirror. A recovery also waited for every disk's last write.

**Fix.** A controller is not ready while it is 4 s behind, or while a call on its disk is overdue. A halt no longer waits for the disk: a generation
that has ended acknowledges nothing more, so a write that lands later does not matter.

**Test.** `test_a_leader_whose_disk_hangs_is_replaced_and_holds_up_no_recovery`.
