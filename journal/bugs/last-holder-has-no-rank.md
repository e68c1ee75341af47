# The last holder of the state had no rank, so nobody saved

A fix caused it, and no release had it. Found by a tester, a model that had written none of the code.

**How it showed.** It had been left out of a job that then only waited, and the other host died.

**Cause.** Any process that was left out counted as behind.

**Fix.** The controllers say if the job only waits for that rank, and from which step. A replicated state that is past that step keeps its rank.

**Test.** `test_but_one_for_which_the_job_has_only_waited_has` in `tests/client/simulation/test_rank_and_state.py`.
