# Reusing an options object changed a queued call's op

Found by a tester, a model that had written none of the code. MIN gave the maximum on one rank.

**Cause.** The op was a reference into the options, read when the call started.

**Fix.** The op, its factor, the splits and each tensor's memory are copied or aliased as the call is made.

**Test.** `test_a_queued_call_keeps_its_op` in `tests/torch_backend/test_queued.py`, and the test after it.

**Costs and other tries.** A few microseconds for each call.
