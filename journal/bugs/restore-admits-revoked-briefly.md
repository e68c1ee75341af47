# After a restore, a revoked grant was let in for some seconds

Found by a tester, a model that had written none of the code. The revocation was noted in one controller's folder, and another took the
lead. The grant was answered for up to 2.2 s, and would have been for minutes while that controller's planner compiled.

**Cause.** A controller told the leader of its notes only once it was ready itself, and the leader did not wait for that.

**Fix.** A recovery, which every restore is, gathers the notes of all controllers and writes them into the generation that it founds. A leader
takes them in before its first answer. A controller that the recovery left out tells the leader as soon as there is one.

**Not taken.** Asking the others at the start of each term would have made every failover wait for a silent controller.

**Test.** `test_after_a_restore_no_leader_admits_a_grant_that_any_controller_has_noted` in `tests/control/test_restarts.py`.

**Cost.** One more read at the start of a term.
