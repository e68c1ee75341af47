# A restart of all hosts between two runs ends the job as finished

Found by a tester, a model that had written none of the code.

**How it showed.** In a job with a spare, every process exited with 0.

**Cause.** Each new process found an ended run and no member, as it does after a job's real end.

**Fix.** Once new processes have asked in place of all members, they raise `StateError`. The job cannot go on, since nothing shows whether its program has a further run. Hosts that return some seconds before the last one still get `JobEnded`.

**Test.** `test_a_job_whose_hosts_all_restart_between_two_runs_goes_on_or_fails` in `tests/client/simulation/test_between_runs.py`.
