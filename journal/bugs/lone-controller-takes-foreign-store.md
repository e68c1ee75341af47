# A lone controller went on from another cluster's store

Listed by a model that reviewed the manual. The manual said that it could not tell.

**Cause.** A store names the secret that it was written under, but `rekey` changes the secret.

**Fix.** The cluster's folder lists its secrets' identities, and a lone controller refuses any other store unless it is given `--adopt`. Earlier releases kept no list, so
their stores pass. A store with changes that a restore undid is a backup like any other, and is [treated as one](snapshot-goes-on-twice.md).

**Test.** `test_a_lone_controller_takes_another_clusters_data_only_if_told_to`.

**Cost.** A folder that is made again with `init` needs `--adopt` once. A test of the fixtures had relied on that, and broke.
