# A new State gave ranks each other's shards

Found by a tester, a model that had written none of the code.

**How it showed.** After a rolling drain, a second phase made a new `State` of the same arrays.

**Cause.** The arrays were taken for those of the rank that the process was launched as.

**Fix.** They could be either rank's, so those of a process that has moved do not count. The error says so.

**Test.** `test_a_new_state_of_ranks_that_have_changed_places_is_refused` in `tests/client/simulation/test_between_runs.py`.
