# A drain's replan can take the place of a job's previous version

A tester, which is a model, left the lead. Another model showed it on a real controller. After a bad submit come a `topology apply` that leaves the job's schedule as it is, and a drain.
If the job is planned between those two, `schedule rollback JOB` undoes the submit. If not, it pins the bad submit's schedule, or is refused because that uses the drained link.

**Cause.** `Assignments._switch` takes any new version for the work of a new topology if the old plan was made for an earlier one. One solve that covers both changes cannot tell which of them changed the schedule.

**Not fixed.** No fix has been tried. `schedule rollback VERSION` still reaches the earlier submit.

**Test.** One case of `test_a_rollback_undoes_the_submit_after_a_drain_and_a_topology_that_changed_nothing` is expected to fail.
