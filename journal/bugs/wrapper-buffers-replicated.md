# A wrapper's BatchNorm ended a `Job` at the first lost host

A tester, which was a model that had written none of the code, found it. Every rank raised `StateError`.

**Cause.** The wrapper's whole `state_dict()` was in the replicated image.

**Fix.** Its tensors that are buffers, or copies with a buffer's shape, go in each rank's own image.

**Test.** `test_a_wrappers_buffers_are_each_ranks_own` in `tests/torch_backend/test_saving.py`.
