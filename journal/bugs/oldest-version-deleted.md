# An acknowledged version was deleted after 2,048 others

Found by a tester, a model that had written none of the code. The manual stated the cap, but the promise has none.

**Cause.** The leader made room by deleting.

**Fix.** Only `schedule collect` deletes such a version. At a limit, submits and publishes are refused before they are acknowledged.

**Cost.** A cluster that never collects will one day refuse a submit, with a message that names the command. Running jobs are still planned.

**Test.** `test_at_its_limit_the_leader_refuses_new_work_and_deletes_nothing` in `tests/control/test_rollback.py`. It replaces two tests of the order of those deletions.
