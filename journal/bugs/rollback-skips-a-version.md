# After a new topology, `schedule rollback JOB` went back to an older shape

Found by a tester, a model that had written none of the code. The replan was not in the job's history, so the version before it was skipped.

**Cause.** The command took the history's last entry for the present version.

**Fix.** The job's record notes the version that it had when a submit, a publish or a new topology changed it. Replans for rates or shares
note nothing: they come at any time, and a rollback after a bad submit must still undo that submit.

**Failed try.** I first worked `previous` out from the history, which was right only for one new topology as the very last change. A second tester
showed a submit after a replan, and two topologies in a row.

**Test.** `test_a_rollback_returns_to_what_the_job_had_before_the_last_change`.
