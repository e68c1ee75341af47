# A submit took a running launch from its job

Found by a tester, a model that had written none of the code. A launch that named no job moved to another job that was submitted on its hosts, or to `default` when its own job grew. It then used a cable that its job avoided.

**Cause.** Its job was chosen afresh at each change.

**Fix.** A launch stays in the job that it has joined until that job is removed. Its groups' records store the name at their next report, so a new leader knows it too.

**Test.** `test_a_launch_stays_in_the_job_that_it_joined_whatever_is_submitted`.
