# Spares never counted for ranks that were slow to exit

Found by a tester, a model that had written none of the code.

**How it showed.** Two of three ranks raised, cleaned up for 20 s and exited. The job raised though two spares waited.

**Cause.** An agent looked for a process's end for only 16 s after its connection had closed.

**Fix.** It looks every 2 s until the process has ended, for the last connection that each process closed under `run`.

**Cost.** One timer for each living process that has left a generation of `run`.

**Test.** `test_ranks_that_exit_long_after_they_have_left_the_run_count_as_ended` in `tests/client/simulation/test_who_goes_on.py`.
