# After restores of two backups, `generation` repeated and a new subgroup failed

Found by a tester, which is a model, in [the fix for reforms after a restore](reformed-job-cannot-reform-after-restore.md). It took an agent's restart between the backups, and the older one restored first.

**Cause.** A program's `generation` leaves out resumptions. The second backup had counted one that the first had not, so the number stood still, and a subgroup got an earlier one's name.

**Worse.** With two such restarts, the number fell so far that an older subgroup passed for current, and its other half went on too. The tester suspected that, and a simulation showed it.

**Fix.** A record that catches up with its ranks counts no resumptions. No earlier number can have been higher.

**Tests.** `test_no_generation_comes_twice_though_a_later_backup_has_more_resumptions` and `test_nor_does_an_older_subgroup_then_go_on_twice`.
