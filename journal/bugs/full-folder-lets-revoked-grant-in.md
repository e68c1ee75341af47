# A full folder counts as one that keeps revocations

A model suspected it from reading. Another showed it on a real controller, with a stand-in for the full disk and for the snapshot. With a read-only folder the same course keeps the grant out.

**How it shows.** The cluster's folder is full, so a revocation reaches only an agent and the operator's own folder. The store is rolled back to a snapshot, and no host that is heard remembers a later change. The revoked grant then works until that agent is heard, or a command is run from that folder.

**Cause.** `takes_notes` asked only for the permission to write. So the start did not [wait for every host](silent-host-knows-revocation.md), as it does with a read-only folder.

**Fixed in part.** A new leader writes a trial file of 4 KiB, and takes a folder with no room for it as read-only. The cost is that older grants then wait for every undrained host after a start of all controllers.

**Still open** if room has been made before that start. The failed note then leaves no trace outside the store, which is rolled back, and the silent host. Waiting at every start would close it, but one dead host would then keep all grants out after a plain restart. Space that is set aside for notes would not help on a file system that copies on write. Neither was built.

**Test.** `test_so_it_does_if_the_clusters_folder_is_full`. Its case in which the folder is full only at the `revoke` is expected to fail.

**Closed in 0.7** by the [list of allowed grants](../grants.md), which has no notes and waits for no dead host. `tests/control/test_grants.py` has the case.
