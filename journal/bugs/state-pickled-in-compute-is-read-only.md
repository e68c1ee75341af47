# A State that `compute` has pickled with protocol 5 cannot be written again

Suspected from reading by a model, after [the fix for copies](copied-state-shows-compute-old-values.md), and shown by another in one process. The loaded `State` raises numpy's `ValueError` when it is unlocked after its first `compute`. With protocol 4 it works. The manual promises only copies made between runs.

**Cause.** Protocol 5 loads a read-only array on top of `bytes`, which numpy will never make writable.

**Fix.** A part that is loaded read-only gives its array new memory in place, by the `__setstate__` that protocol 4 uses.

**Rejected.** A plain copy would part the array from its other names in the same pickle, which would then show old values with no error.

**Tests.** `test_a_state_that_compute_has_pickled_can_be_written_again` and `test_its_arrays_keep_their_values_and_their_other_names`.
