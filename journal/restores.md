# No launch goes on twice after a restore

**The problem.** Half of a job goes on, and the controllers are then restored from an earlier backup. The other half wakes, finds its own
generation in the record, and [goes on too](bugs/restore-forms-generation-twice.md), if the first half is silent just then.

**No rule of the reform can fix it.** Take two runs. In one, ranks 0 and 1 have died and the controllers have restarted, so ranks 2 and 3 must go on.
In the other, ranks 0 and 1 have gone on and the controllers were restored. The store and every message are the same. So something outside the backup has to tell.

| Option | Outcome |
|---|---|
| Require a strict majority | Takes from half of a job what it may do today. It is not even safe: a rank that missed its admission votes twice, and `min_size` exists |
| Distrust every record after any start of all controllers | A host that dies with a lone controller would end the job, though the store is intact |
| Agents remember the latest position of the store | Those that know may be the silent ones |
| A note in the cluster's folder | The folder may be read-only, or new with the machine. Kept as a second witness, since it sees a snapshot of `--data` |
| A flag that the operator gives | It can be forgotten, and the default would be unsafe |
| The time at which a file's inode last changed, noted in a second file | Chosen. No copy keeps it. Replicas count as intact if a majority have their own disks, since every commit is on one of those |

That first form missed a restore in place. A reviewer, which was a model that had written none of the code, took a backup of a running controller and put it back with
`rsync`, which skips the mark because it has not changed. So a third file now holds the store's revision, and is written after every commit. A copy that keeps its date
leaves its two times unequal, a copy that keeps no dates replaces the mark too, and a store that is put back alone is behind it.

Inode numbers would not do, as file systems reuse them at once and a copy over a file keeps its number.

**What follows a restore.** The store gets a new epoch, and a launch's record is current only if it bears that. The first design stopped there, and so would
have ended every running job at its next fault, even one that the backup describes exactly. So a record becomes current again once heartbeats show every
rank in the recorded generation, and that generation working. The reviewer showed why it must work: ranks that froze until it failed were replaced whole, woke after
the restore, and confirmed it. Confirming also makes a false alarm, such as a `chown`, cost only 3 s of exposure.

Until then a group may reform with all its members, but not under `run`. A member may have missed its admission to a generation
in which replacements were half, and they may have gone on from a checkpoint.

Subgroups have no record until they reform, so a missing record proves nothing. They are judged by their launch's, and only if they were made after
the generation that was confirmed. An older one may have ranks that nobody has asked. At first those of the confirmed generation counted too, but a half that
went on and closed before the restore leaves no trace, and the other half then went on as well.

**What was left.** A rollback to a snapshot was not noticed. [The hosts are now asked](bugs/snapshot-goes-on-twice.md).

**Tests.** `tests/client/simulation/test_lost_records.py` and `tests/storage/test_epochs.py`.

**Replaced.** Nothing is guessed any more: see [the present design](one-history.md).
