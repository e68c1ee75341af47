# A shard that grew reached a spare garbled

Found by a tester, a model that had written none of the code.

**How it showed.** After `ndarray.resize` in `apply`, all ranks got wrong sums.

**Cause.** The layout was noted once, when the `State` was made.

**Fix.** `run` raises `StateError` as soon as a sharded state changes shape or dtype. Copying it whole was not built, since the library would have to resize arrays of which the program may hold views.

**Test.** `test_a_shard_that_changes_its_shape_is_refused` in `tests/client/simulation/test_custody.py`.
