# Shards of different steps made `run` hang

Found by a tester, a model that had written none of the code.

**How it showed.** Ranks passed pickled sharded `State`s of different steps. No step was made, and nothing was raised.

**Cause.** `recover` did not check its second comparison, and then fetched shards that nobody held, for ever.

**Fix.** It raises `StateError`.

**Cost.** None.

**Test.** `test_shards_of_two_steps_are_refused` in `tests/client/simulation/test_rank_and_state.py`.
