# A backup that was copied over a crashed controller's folder did not take effect

A tester, a model that had written none of the code, gave the lead. It was shown on the store alone, and not on a running controller: the
store opened, with no error, as it had been at the crash.

**Cause.** A crash leaves SQLite's log, and an orderly stop left none, so the copy replaced only the main file. SQLite then applied the
crash's log to it. Where the log holds only some of the changed pages, the seal would refuse the mixture.

**Fix.** An orderly stop leaves a mark, which the next start removes. A store that has both the mark and a log counts as damaged, and the
error says to empty the folder first, as the manual now does. Backups of 0.3.0 have no mark.

**First try.** Leaving an empty log for the copy to put over the crash's worked, but a tester's script relies on a stopped store having none.
Dropping the log unasked would lose commits if an earlier release had written it.

**Test.** `test_a_backup_that_is_copied_over_a_crashed_controllers_folder_never_takes_its_log` in `tests/storage/test_damage.py`.

**Cost.** An empty file.
