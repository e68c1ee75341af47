# A restart of all hosts between two runs ends the job as finished

Found by a tester, a model that had written none of the code.

**How it showed.** In a job with a spare, every process exited with 0.

**Cause.** Each new process found an ended run and no member, as it does after a job's real end.

**Fix.** A member whose Python exits normally after a run tells the controllers. A replacement that never saw the last run gets `JobEnded` only after that, or while a member lives on. Otherwise it raises `StateError`, since nothing shows whether the program had a further run. So it does once new processes have asked in place of all members. That was the first fix, and alone it missed hosts that returned over 3 s before the last.

**Cost.** One request as a process exits, which takes 5 s if no controller answers. If every rank ends with `os._exit`, a late replacement raises `StateError`.

**Test.** `test_a_job_whose_hosts_all_restart_between_two_runs_goes_on_or_fails` and `test_none_of_them_is_told_that_it_has_finished_if_they_return_in_turn` in `tests/client/simulation/test_between_runs.py`.
