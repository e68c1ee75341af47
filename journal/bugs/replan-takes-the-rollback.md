# A drain's replan can take the place of a job's previous version

A tester, which is a model, left the lead. Another model showed it on a real controller. After a bad submit come a `topology apply` that leaves the job's schedule as it is, and a drain.
If the job is planned between those two, `schedule rollback JOB` undoes the submit. If not, it pins the bad submit's schedule, or is refused because that uses the drained link.

**Cause.** `Assignments._switch` takes any new version for the work of a new topology if the old plan was made for an earlier one. One solve that covers both changes cannot tell which of them changed the schedule.

**A failed try.** `_switch` put the new version down to the drain if the old plan used a link that is now out of bounds. The test passed, but the opposite case broke, which works today: with a drain and a `topology apply` that slows a spine fivefold in one replan, the job's previous version became the submit before the last. So a rollback would undo a good submit.

**Not fixed.** Release 0.5.0 has it too. To tell the two cases apart takes a further solve, for the new topology without the drain, and a stored record of the order of the changes. `schedule rollback VERSION` still reaches the earlier submit.

**Test.** One case of `test_a_rollback_undoes_the_submit_after_a_drain_and_a_topology_that_changed_nothing` is expected to fail.

**Closed.** Replans make no [revision](../revisions.md), so nothing is put down to anything. Both cases of the test pass.
