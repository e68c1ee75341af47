# A lone controller refused its own store after a `rekey` by 0.5.0

Found by a tester, which is a model. It had not started between the `rekey` and the upgrade.

**Cause.** [An earlier fix](lone-controller-takes-foreign-store.md) needs a list of former secrets, which 0.5.0 did not keep. The test of the old disks hid that by writing the list.

**Fix.** A store is also the cluster's own if the cluster's folder notes its data folder as last used, which 0.5.0 did. The test now writes only those files.

**Test.** `test_controllers_go_on_from_the_old_disks`.

**Left.** With a read-only folder, or after 0.4's `rekey`, nothing tells the store from a foreign one, and taking a foreign one is worse. The error names `rekey` and `--adopt`.
