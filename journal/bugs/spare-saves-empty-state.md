# A spare that never got the state saved zeros over the job's checkpoint

Found by a tester, a model that had written none of the code.

**How it showed.** Two hosts died, and the only spare was given rank 0. The job waited in vain for another, and raised. The spare had `state.rank == 0` and its initial arrays, and saved them as the manual advises.

**Cause.** `state.rank` was set at admission, but the state was shared only once the group was whole.

**Fix.** [A rank means its state](../rank-and-state.md). A generation that only waits shares a replicated state too.

**Cost.** One copy of the state is made earlier, and a waiting generation hashes the state once.

**Test.** `test_a_spare_that_waits_with_the_rest_has_the_state_to_save` and `test_a_spare_that_has_no_shard_yet_has_no_rank` in `tests/client/simulation/test_rank_and_state.py`.
