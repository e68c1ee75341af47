# Once its previous version was collected, `schedule rollback JOB` pinned another

Found by a tester, a model that had written none of the code. It pinned the version that the operator had rolled back from. Where the leader's own trimming
had taken the previous one, it reshaped the job to an older workload.

**Cause.** For a version that was gone, the leader fell back on the job's history, as it does for a record of 0.3.0. Collected versions are cut out of that.

**Fix.** A job's previous version stays the same one. The leader never trims it, and a rollback is refused if an operator has collected it.

**Limit.** 0.3.0 did not note whether a pin came from a rollback, so the first `rollback JOB` after an upgrade does what 0.3.0's would have.

**Test.** `test_a_rollback_is_refused_if_the_previous_version_has_been_collected` and the next, in `tests/control/test_rollback.py`.
