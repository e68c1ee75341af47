# After one start with the cluster's folder on a full disk, the next restart counts as a restore

Found by a tester, which is a model, on a lone controller. Older grants were kept out until a dead host had been drained.

**Cause.** The start could not renew the folder's note of its data. The next found the old note in a writable folder, and took the data for a copy.

**Not taken.** Removing a note that cannot be written would mend it. But in a writable folder grants wait only if a restore is noticed, and with no note a rollback of the data's disk to a snapshot would not be.
The present fault errs on the safe side. No other fix was tried.

**Test.** `test_a_start_with_the_clusters_folder_full_makes_no_restore_of_the_next` is expected to fail.

**Closed.** A start [writes no note, and every start is alike](../one-history.md). `test_a_start_writes_nothing_to_the_clusters_folder`.
