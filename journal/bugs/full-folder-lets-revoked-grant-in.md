# A full folder counts as one that keeps revocations

A model suspected it from reading. Another showed it on a real controller, with a stand-in for the full disk and for the snapshot. With a read-only folder the same course keeps the grant out.

**How it shows.** The cluster's folder is full, so a revocation reaches only an agent and the operator's own folder. The store is rolled back to a snapshot, and no host that is heard remembers a later change. The revoked grant then works until that agent is heard, or a command is run from that folder.

**Cause.** `takes_notes` asks only for the permission to write. So the start does not [wait for every host](silent-host-knows-revocation.md), as it does with a read-only folder.

**Not fixed.** No fix has been tried. A trial write at the start would cover a folder that is still full, but not one in which room has been made since.

**Test.** `test_so_it_does_if_the_clusters_folder_is_full` is expected to fail.
