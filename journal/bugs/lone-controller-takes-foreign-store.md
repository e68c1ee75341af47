# A lone controller went on from another cluster's store

Listed by a model that reviewed the manual. The manual said that it could not tell.

**Cause.** A store names the secret that it was written under, but `rekey` changes the secret.

**Fix.** The cluster's folder lists its secrets' identities, and a lone controller refuses any other store unless it is given `--adopt`. Earlier releases kept no list, so
their stores passed at first. A store with changes that a restore undid is a backup like any other, and is [treated as one](snapshot-goes-on-twice.md).

**Test.** `test_a_lone_controller_takes_another_clusters_data_only_if_told_to`.

**Cost.** A folder that is made again with `init` needs `--adopt` once. A test of the fixtures had relied on that, and broke.

**Later.** That exception was needless: 0.4 and 0.5 name the present secret in the store at every start. It is gone, and `test_nor_does_it_take_one_that_an_earlier_release_wrote_last` shows that.
Only a `rekey` by those releases with no start of the controller before the upgrade now needs `--adopt`. A store that 0.3 or earlier wrote last names no cluster, so nothing can tell a foreign one from the cluster's own.
