# PyTorch's store outlived `destroy_process_group`

**Fixed. Grade 2, with no fault, and new since 0.5.0.** Found by a tester (a model). A program destroyed its groups and called `init_process_group` again, rank 1 sooner than rank 0.
Rank 1 died with `DistNetworkError`, and rank 0 waited out its timeout. A `file://` store also left its file behind.

**Cause.** The thread that looks for deadlocks held the store until its next look, up to a second later. Rank 1 joined that old store, which then closed.

**Fix.** Destroying or aborting a launch's last group takes the store from that thread, which keeps it in no variable while it sleeps.

**Test.** `test_the_store_ends_with_the_last_group`.

**Missed at first.** The first fix covered only `destroy_process_group`. A second tester (a model) showed that after `_abort_process_group` the store stayed for good, and a later Gloo group hung on its old keys.

**Limit.** If that thread is inside a request just then, as only after a wait of over 10 s, the store lasts until the answer.
