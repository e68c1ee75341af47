# A repeated `schedule rollback JOB` pinned the bad version

Found by a tester, a model that had written none of the code. The first had taken effect, but its answer was lost.

**Cause.** It was relative to a history that it reorders.

**Fix.** The leader names the job's `previous`, and such a rollback leaves that as it is. A second one changes nothing, and says so. The controllers
cannot tell a repeat from a wish to go back again.

**Test.** `test_a_rollback_that_is_repeated_goes_no_further`.

**Cost.** Two rollbacks in a row no longer swap two versions. Name the version for that.
