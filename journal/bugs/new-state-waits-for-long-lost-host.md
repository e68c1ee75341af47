# A new state waited for a host that an earlier run had lost

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** The run began after 301 s.

**Cause.** Strays were kept from run to run.

**Fix.** A run begins with none.

**Test.** `test_a_new_state_does_not_wait_for_a_rank_that_an_earlier_run_left_out` in `tests/client/simulation/test_between_runs.py`.
