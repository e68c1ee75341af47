# DDP hung in a thread that outlived the main one, or in a forked child

Found by a tester, a model that had written none of the code. The all-reduce ended, but its future never did.

**Cause.** Futures were completed by a module's thread pool, which takes no work after the main thread ends and runs none after a fork.

**Fix.** Each future gets a new thread. A child forgets its parent's open calls, and is refused if it waits for one.

**Test.** `test_futures_complete_in_a_forked_child_and_after_the_main_thread` in `tests/torch_backend/test_queued.py`.

**Costs and other tries.** Starting a thread for each DDP bucket.
