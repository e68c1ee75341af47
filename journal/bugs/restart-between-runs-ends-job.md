# A restart of all hosts between two runs ends the job as finished

Found by a tester, a model that had written none of the code. The job had a spare, and a checkpoint of its last step.

**Cause.** It has not been traced.

**Fix.** **Open.** None has been tried.

**Test.** `test_a_job_whose_hosts_all_restart_between_two_runs_goes_on_or_fails`, which is expected to fail.

The tester found it by reading the code. It has been shown only in simulation.
