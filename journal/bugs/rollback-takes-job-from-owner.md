# A rollback gave a removed job to the administrator

**Found by.** A model tester.

**How it showed.** A user removed her job, and the administrator rolled it back. Her next submit got 403.

**Cause.** A revision did not name the job's owner.

**Fix.** It does now, and a job that is brought back gets the owner of the revision that it returns to. Revisions that 0.7.0 wrote name nobody, so those still go to the administrator.

**Test.** `test_a_removed_job_that_is_rolled_back_is_its_owners_again`.
