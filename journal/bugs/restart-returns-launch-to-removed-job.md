# A restart moved a launch into a new job with a removed one's name

Found by a tester, which is a model. The new job was on other hosts.

**Cause.** The job that a launch had joined was stored only when its group reported.

**Fix.** It is stored whenever it changes.

**Test.** `test_a_restart_returns_no_launch_to_a_job_that_was_removed`.
