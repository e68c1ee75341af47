# After a failed call, a later one fails though it only overwrites their buffer

A model found it among the [eased limits](../eased-limits.md). It is open. It takes a failure that has yet to raise in the program.

**Cause.** Any call on a buffer that an earlier one was to write fails with that one, so that the program repeats both, in order.

**A try that was undone** failed the later call only if it reads the earlier one's output, or writes its input. The bug's test passed, and the try gave a wrong answer.
The program repeats only the call that failed, which then overwrites the later result: 3 in place of 20, with no error.

**No fix is possible** when the later call starts, since nothing shows whether the program will repeat the earlier one. One that has caught its error from `wait()` may already go on.

**Tests.** `test_a_later_call_that_only_overwrites_the_buffer_does_not_fail` is expected to fail. `test_repeating_the_calls_that_failed_leaves_the_last_ones_result` shows what the try broke.

**Closed in 0.7,** as a case of [one rule](../buffer-owners.md): a failed call keeps its buffers until its `wait()` raises, and the later call's error now says so. After that the later call succeeds. `test_until_then_it_is_told_to_wait_for_that_call` and the test before it show both.
