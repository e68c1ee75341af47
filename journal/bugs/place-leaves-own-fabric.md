# `place` moved a job to a slower fabric

Found by a tester, a model that had written none of the code. It was 40 times slower there.

**Cause.** Only the connected part with most ranks was searched.

**Fix.** Every part that can seat the job is, its own first.

**Test.** `test_every_fabric_that_can_seat_the_job_is_searched`.
