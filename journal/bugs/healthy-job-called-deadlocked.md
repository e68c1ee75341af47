# A healthy job was aborted as deadlocked

A tester, which is a model, found it. It had destroyed a group in which a rank once waited long, and later waited 16 s for a rank.

**Cause.** The old entry stayed in the store, and a destroyed group counted as one with no calls.

**Fix.** A rank with no count in a group is not behind in it, and a rank withdraws its entry when its wait ends.

**Test.** `test_a_rank_that_has_destroyed_a_group_is_not_behind_in_it`, in `tests/torch_backend/`.
