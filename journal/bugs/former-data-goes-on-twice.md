# A controller that returned to its former data folder let a launch go on twice

Found by a tester, a model that had written none of the code. The folder had been copied to a new disk, and kept as the backup.

**Cause.** Its files were the very ones that the controller had last written there, and the only other witness was in the cluster's folder, which was read-only.

**Fix.** [The hosts are asked](snapshot-goes-on-twice.md).

**Test.** `tests/control/test_snapshots.py`.
