# A disk from before a restore, or another cluster's, replaced everything

Found by a tester, a model that had written none of the code. It never rejoined, and at the next power loss it was taken for the newest.

**Cause.** A copy had only a revision. A restore uses numbers again, and every cluster counts from 1.

**Fix.** Whoever starts writing from a copy first adds a random era to a list in the store (`lineage.py`). Before a founding every disk records the
era that is about to begin. The copy in force is the one that most disks are in line with, and disks from under another secret have no say once any
has this one. A tie is refused. A controller joins any generation that a majority votes in, and sets its own copy aside if that does not lead there.

Rejected on paper: an id that only a restore changes. A backup that is put on all three disks looks just like a power loss. An id from the secret
alone fails too, since `rekey` and growing change it.

Left: the disk of a clone that has the same secret, and forked at the very last commit, is a true descendant. It wins, and has all that was
acknowledged up to the fork.

**Test.** `tests/storage/test_lineage.py`, and the seeded test in `tests/storage/test_bad_disks.py`.

**Cost.** A founding takes two more rounds of calls, and one more fsync on each disk.
