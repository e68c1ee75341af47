# A new subgroup needed the controllers on every host

Found by a tester, a model that had written none of the code. With one host cut off from them, a barrier failed with `no schedule`.

**Cause.** The subgroup's own direct schedule came before all held the inherited one, and took its place. That host could not fetch it.

**Fix.** The controllers' versions wait until the inherited schedule is active.

**Test.** `test_a_new_subgroups_short_call_runs_though_one_host_can_fetch_nothing` in `tests/simulation/test_real_counts.py`.
