# A backup that was copied over a crashed controller's folder did not take effect

A tester, a model that had written none of the code, gave the lead. It was shown on the store alone, and not on a running controller: the
store opened, with no error, as it had been at the crash.

**Cause.** A crash leaves SQLite's log, and an orderly stop left none, so the copy replaced only the main file. SQLite then applied the
crash's log to it. Where the log holds only some of the changed pages, the seal would refuse the mixture.

**Fix.** An orderly stop leaves an empty log, and an empty note of the last revision, which replace the crash's. Backups of 0.3.0 have
neither, so the manual now says to empty the folder first.

**Test.** `test_a_backup_that_is_copied_over_a_crashed_controllers_folder_is_what_opens` in `tests/storage/test_damage.py`.

**Cost.** Two empty files.
