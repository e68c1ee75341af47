# A program that went by the reform's `step` took its input for a sum

**Found by** a model that read the journal, and shown by a tester, also a model, on real processes. An in-place sum failed, but counted. The program learned that by comparing `reform().step` with its last receipt, and went on with its buffer, which held the input.

**Cause.** `counted` and `committed_step` raise in that case. `step` cannot, since a right program may read it first and `error.result` afterwards.

**Fix.** In that case `step` is an integer that notes comparisons and arithmetic. If a thread has used it so, and nobody has asked for the result, that thread's next call, message or `close()` raises `UnwrittenResult`. A process that exits with the group open logs that error.

| Rejected | Why |
|---|---|
| Write the result when `step` is read | The program may have [filled the buffer again](reading-outcome-overwrites-buffer.md) |
| Write it in `reform()` if the buffer still holds the input | That was 0.6.0. A buffer that has been [filled again with the same bytes](reform-overwrites-refilled-buffer.md) looks untouched |
| Raise at the comparison | A right program compares first, and then reads `error.result`. Until its next call, the two do just the same |
| Note every read of `step`, for all threads. This was the first fix | A tester showed that it stopped a program which only logged `step`, and broke another thread's healthy subgroup |
| Raise at the next call whether or not `step` was read | It would stop, at random failures, every program that shares its state anew after a reform, and has no use for the result |

**Limits.** The error comes at the next call, so local work before it has used the input. That is open: `test_a_program_that_goes_by_the_step_is_stopped_before_it_uses_its_buffer` is expected to fail. C code, such as `range` or numpy, uses the number unseen. An encoder that takes no subclass of `int`, such as msgspec, refuses it until the result has been read. A program that reads nothing here, and learns from other ranks that the step counted, cannot be told from one that shares its state anew.

**Tests.** `test_going_on_by_the_step_alone_raises` and the two after it in `tests/client/test_marks.py`.
