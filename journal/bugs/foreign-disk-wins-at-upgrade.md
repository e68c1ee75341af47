# Another cluster's disk won over two that 0.3.0 had last written

Found by a tester, a model that had written none of the code. It showed at the first start of this release, with a disk of another upgraded cluster.

**Cause.** A hole in [the fix for foreign disks](old-disk-after-restore.md). Every lineage counted as a descendant of every copy that has none, so
the two sound disks voted for the stranger.

**Fix.** That holds only once some disk has an era under this cluster's secret. Until then such copies are a history of their own, and the disks vote.

**Test.** `test_another_clusters_disk_does_not_descend_from_this_ones_earlier_release`.

If all three were last written by 0.3.0, nothing names their cluster. A copy is then a stranger if most disks have never heard of its generation, or
lack a record that it claims from before their own revision. One that shares every such record with them cannot be told.
