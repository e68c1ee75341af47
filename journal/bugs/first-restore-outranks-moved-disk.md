# Disks of a first restore outranked one of the second that had a new owner

Found by a tester, which is a model. The cluster's folder was read-only. The controllers served the first restore, and an acknowledged job was gone.

**Cause.** [The earlier fix](two-restores-ordered-by-dates.md) took a disk that could not prove to be the original for one that had been replaced. `chown` or a move is enough to lose that proof.

**Fix.** A disk counts as replaced only if the cluster's folder notes another. The same holds for forks with no restore.

**Test.** `test_a_disk_that_was_moved_or_given_a_new_owner_is_not_outranked_for_that`.

**Left.** The earlier fix dropped a test that most disks outvote one of an earlier restore with no note. It is back as `test_with_no_notes_most_disks_outvote_one_of_an_earlier_restore`, and is expected to fail: trusting the dates loses data when a clock was wrong.

**Given up.** Two disks of the later restore beside one of the earlier hold just what two of the earlier beside one of the later hold, if a clock was set back between the restores.
Neither restore saw the other, and a read-only folder notes neither. The second is the history that lost a job here, so no rule that reads only the disks may choose.
