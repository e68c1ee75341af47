# `revoke` succeeded though the operator's file still allowed the grant

Found by a model that checked the new grants.

**Cause.** If `revoke` ran on another copy of the cluster's folder, or the file's disk was full, it only warned. After a restore with every agent restarted,
the operator applies the latest file, as the error says to. That file still allowed the grant, and nothing else remembered.

**Fix.** `revoke` still has the controllers refuse the grant, but fails until the file records it.

**Test.** `test_revoke_is_not_done_until_the_file_says_so`.
