# After a restore, an old disk skipped changes and later led

Found by a tester, a model that had written none of the code. Its numbers were ahead of the restored cluster's, in a generation of the same number.

**Cause.** The mirror's last revision could not fall, so its watch began too late. Its report also counted towards a majority before it had joined.

**Fix.** The revision is whatever was last written. Only controllers that vote in a generation count towards its majority.

**Test.** `test_a_copy_from_another_history_is_kept_and_its_revision_falls`, and the seeded test in `tests/storage/test_bad_disks.py`.
