# A spare made a lost rank's change with another value

Found by a tester, a model that had written none of the code.

**How it showed.** The rate came from a loss that `compute` kept in a variable. If it was replicated the job ended, and if sharded it was wrong.

**Cause.** The spare has made no step, and its change was trusted.

**Fix.** Partial. Its replicated arrays yield to the survivors'. `run` raises if those differed and a shard was changed too, or if two or more survivors all made one change and the spare another. A change that differs by rank cannot be checked, and is open. Undoing the replay would end every job that loses a host between runs after a look at its state.

**Test.** `test_a_spare_does_not_make_a_change_again_with_another_value` in `tests/client/simulation/test_missed_runs.py`.
