# A State that `compute` has pickled with protocol 5 cannot be written again

Suspected from reading by a model, after [the fix for copies](copied-state-shows-compute-old-values.md), and shown by another in one process. The loaded `State` raises numpy's `ValueError` when it is unlocked after its first `compute`. With protocol 4 it works. The manual promises only copies made between runs.

**Cause.** Protocol 5 loads a read-only array on top of `bytes`, which numpy will never make writable.

**Not fixed.** No fix has been tried.

**Test.** `test_a_state_that_compute_has_pickled_can_be_written_again` is expected to fail.
