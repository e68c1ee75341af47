# Under PyTorch, calls in opposite orders wait for their timeout once rank 0 has finished

A tester, which was a model, found it on real processes, with no fault. Two ranks failed after their group's 45 s, and after 12 s if rank 0 was still running.

**Cause.** The search for rings keeps its counts in PyTorch's store, which ends with rank 0's process unless a launcher holds it.

**Fix.** PyTorch's ranks now use the plain client's search, which keeps its counts at the controllers ([one detector](../one-detector.md)).

**Test.** `test_so_does_one_after_rank_0_has_finished` in `tests/torch_backend/test_losing.py`.
