# A power cut soon after a restore destroyed a controller's store

Found by a tester, which is a model. The store was copied with `cp -a`, a submit and a drain were confirmed, and after the cut the store's file was empty.

**Cause.** A controller synced what it wrote, but not the files that it found and built on.

**Fix.** Every controller, alone or not, syncs all of `--data` as it takes the lock.

**Test.** `test_all_that_a_controller_finds_is_synced_before_it_is_used`.

**Cost.** Each start makes one `fsync` for every stored schedule, and fails if the disk refuses one.
