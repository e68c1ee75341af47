# Reading a reform's outcome wrote an old result over a buffer

A tester, which was a model, found it before release. 0.5.0 was right. A program reformed, set a head count's buffer to 1 again, and logged `counted`. The next count was 9 for 5.
The same cause gave stale data, with no error, to a program that read the buffer after `reform()` and before `counted`.

**Cause.** The [fix for refilled buffers](reform-overwrites-refilled-buffer.md) had moved the write from `reform()` to the reading of its answer.

**Fix.** Only `reform()` writes. A parent's reform writes a subgroup's result only while the program handles that call's error, or has not seen the failure.
Where a result is not written, every way to learn that the call counts raises: the outcome's `counted`, the error's, and a comparison with `committed_step`.

**Cost.** A program that keeps the error of a subgroup's in-place call, and reforms the parent later, now gets `OutcomeUnknown` where 0.5.0 gave it the result.
Its calls and bytes are the same as those of a program that has refilled the buffer, so one of the two must lose, and an error is the lesser harm.

**Still open.** The same bytes, written between the error and the group's own reform, are overwritten if the call counts, as in 0.5.0. So they are before a parent's reform within the `except` block. `counted` is then true.
Such a program cannot be told from the manual's loop, which needs the result. Read-only arrays miss other views, and page protection catches writes to a buffer's neighbours.

**A try that was undone** marked the buffer at the error, and kept its input aside for the reform to put back. A refill then shows as a change, and the bug's test passed.
Five others failed. A program that reads or updates its buffer before the reform, or never reforms, then works on the mark where the manual promises its input. For integers nothing shows that.
So the buffer must hold the input, and writing the input again leaves no trace in it.

**Tests.** `test_reading_an_outcome_writes_nothing`, the one before it and the three after it, in `tests/client/simulation/test_buffers.py`.

**Closed in 0.7.** [A reform writes into no buffer](../buffer-owners.md), and the result comes from the call's error.
