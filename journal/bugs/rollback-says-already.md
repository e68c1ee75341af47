# A rollback that worked said "rolled back already"

**Found by** a tester, which is a model. A pinned job's rollback changed only its number of like groups, or its hosts.

**Cause.** The command compared only versions.

**Fix.** It compares the counts of like groups too. The tester's script checks that; no test does. A job's listing does not show hosts that are in no group, so that case is open.
