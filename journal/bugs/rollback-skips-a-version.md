# After a new topology, `schedule rollback JOB` went back to an older shape

Found by a tester, a model that had written none of the code. The replan was not in the job's history, so the version before it was skipped.

**Cause.** The command took the history's last entry for the present version.

**Fix.** `previous` is the last version that was asked for, if a new topology has since replaced it. Replans for rates or shares do not count: they
come at any time, and a rollback after a bad submit must still undo that submit.

**Test.** `test_a_rollback_after_a_new_topology_undoes_only_its_replan`.
