# After a restore, a revoked grant worked while the host that knew was silent

Found by the model that wrote [the earlier fix](empty-disks-let-revoked-grant-in.md), in a test. Another saw by reading that the wait compared two machines' clocks: a grant from a clock that was ahead passed for one from after the restore, and did not wait.

**Cause.** Grants waited for most hosts, but a revocation may have reached only one.

**Fix.** After a restore older grants wait for every undrained host on which the store has seen an agent. A new grant shows that it is new by naming the store's present era, so no date is read.
That also mends a tester's find: a new grant to a name that had once been revoked was dated by that revocation, and waited. The tester was a model too.

**Failed try.** Making all grants wait is simpler, but a new cluster with a read-only folder and no agent then admitted nobody. An earlier bug's script showed that.

**Left.** Suppose that no folder has a note, and that every host that knows is silent. If the store was rolled back to a snapshot and no host that is heard saw a later change, then all is as after a plain restart with those hosts dead.
The controllers must decide alike in both, and refusing would let one dead host bar every launch and replacement after any restart. Likewise an empty or old store cannot wait for a host on which it has never seen an agent,
unless a new cluster waits for all of its hosts.

**Test.** `test_a_revocation_holds_though_only_a_silent_host_remembers_it` and `test_a_grant_from_after_the_restore_waits_for_no_host`. `test_a_revocation_outlasts_a_snapshot_that_only_a_silent_host_could_tell_of` shows the rest, and is expected to fail.

**Cost.** After a restore, one dead host holds up all older grants until it is drained. The error names it. Running ranks do not wait, and neither does the cluster's own folder.

**Later: a read-only folder always waits.** The refusal above was chosen after all where the folder takes no notes, since a wait that a drain ends is better than letting someone in.
Every start of all controllers then waits as a restore does. The last test above passes.

**Its cost.** With a read-only folder, as in the shipped unit and pods, a dead host and a start of all controllers, or of a lone one, hold up older grants' launches, spares and replacements until that host is drained.

**Later: hosts that the store has never seen** [are waited for too](empty-store-awaits-no-host.md).

**A writable folder that is rolled back with the store: tried, and undone.** Every start of all controllers was made to wait as a restore does. The second case of
`test_a_revocation_outlasts_the_loss_of_every_reason_to_wait_for_its_host` then passed. But after a plain restart with one of three hosts dead, a grant that had never been revoked was kept out,
which `test_a_plain_restart_waits_for_no_dead_host` now forbids.

**Why no rule serves both.** Compare two histories from a moment at which the controllers are stopped:

1. Their machines are snapshotted and started. Only host A reaches them, and it saves a revocation. They are rolled back, A dies, and they start.
2. A dies, and they start.

The store, the folder, and every other host's memory are the same in both, and the grant's holder sends the same request. So the controllers admit it in both or in neither.
In general, the hosts that `revoke` must reach have to overlap those that a start must hear. If a start may do with any one host, `revoke` needs them all, and one dead host would stop it.
Majorities on both sides would stop `revoke`, and every grant after a restart, whenever most agents are down. That case stays expected to fail.

**Closed in 0.7** by the [list of allowed grants](../grants.md), which has no notes and waits for no dead host. `tests/control/test_grants.py` has the case.
