# After `get_future()`, a later call succeeded on a failed call's tensor

Found by a tester, a model that had written none of the code. The second half of a two-level sum returned a partial sum.

**Cause.** The future's thread read the error, which counted as the program's knowing of it.

**Fix.** Only the thread that made the call frees its tensors, by seeing the error. Destroying the group does too.

**Test.** `test_only_the_callers_own_look_at_a_failure_frees_the_tensor` in `tests/torch_backend/test_queued.py`.

**Costs and other tries.** A program that learns of a failure only through a future must abort or destroy the group before it uses the tensors in
another.
