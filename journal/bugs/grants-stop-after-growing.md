# After a cluster grew, a restart stopped grants that had worked

Found by a tester, which is a model. One host was down.

**Cause.** Growing counts as a restore, so [older grants wait](silent-host-knows-revocation.md). A newer one was exempt only until the next start of all controllers.

**Fix.** It stays exempt until there is a new reason to suspect a restore. With a read-only folder, every such start is one.

**Not chosen.** Not waiting for hosts that were seen only under the former secret. A backup from before the growth would then forget those that know of later revocations.

**Test.** `test_nor_after_a_restart_unless_that_is_another_restore`.
