# The leader deleted versions that a submit had given to a job's groups

Found by a tester, a model that had written none of the code. With no fault, about 40 of 360 were gone within 10 s.

**Cause.** Only the first group's plan was marked as acknowledged, so the others counted among the leader's own replans.

**Fix.** An answer marks all of its plans. An upgrade marks every stored plan of a job with groups, since any may have been given out.

**Test.** `test_the_leader_deletes_no_version_that_a_submit_gave_out` in `tests/control/test_whole_jobs.py`.
