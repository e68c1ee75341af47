# A full disk made the leader delete an accepted job

Found by a tester, a model that had written none of the code. `job submit --no-wait` said "accepted". Ten seconds later the disk had room again, and the job was gone.

**Cause.** A schedule that could not be stored counted as a planner that had no answer.

**Fix.** Such a fault refuses only a caller who still waits. An accepted request is tried again every 3 s.

**Test.** `test_an_accepted_request_outlives_a_full_disk` in `tests/control/test_whole_jobs.py`.
