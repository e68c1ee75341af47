# On empty disks, a revoked grant was served as its host returned, or once a new host started

Found by a tester, which is a model, in [the fix for empty disks](empty-store-awaits-no-host.md).

**Cause.** The wait ended once enough hosts had registered. A host registers one round trip before it testifies, and a new host counted as well as an old one.

**Fix.** A host counts only if the restored store had it, or once its testimony has shown a lost history. Until enough do, grants wait for every undrained host that is unheard.

**Tests.** `test_a_host_counts_only_once_it_has_told_what_it_remembers` and `test_a_new_host_does_not_make_up_for_a_missing_one`.

**Cost.** A host that has lost its cache too no longer counts, so hosts that never had an agent must then be drained. The store keeps a hash of each host's name.
