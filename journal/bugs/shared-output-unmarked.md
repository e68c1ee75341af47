# Under PyTorch, a failed call's output is not marked if an earlier call uses it

A model that read the manual listed it. The call does raise, and so do later calls on that memory until the program has seen the error.

**Cause.** The earlier call is open in another group, which is whole. It is reading those bytes, or they are to hold its result.

**No fix is possible** that keeps the other promises. Marking at once gives that call, which succeeds, wrong bytes. Putting the error off until it ends breaks the 30 s, since its peer may be late.
Marking after it ends would erase its result, or write to a tensor that the program has already been given back. Failing it too would break a group that has lost nobody.

**Test.** `test_a_failed_call_spares_what_a_healthy_one_has_yet_to_read` in `tests/torch_backend/test_queued.py` shows what marking would break.
`test_a_failed_calls_output_is_marked_though_another_reads_it` there is expected to fail.

**A try that was undone.** The last reader marked the output just before it succeeded, since the program may not write there until then. But a reader of one half keeps the program off only that half.
A tester's broadcast into the other half returned, and then turned into NaNs. Marking only the reader's bytes would still leave old bytes at the error, which is the bug.
`test_a_readers_end_marks_no_later_result` shows the loss.

**A second try.** PyTorch can give the output's storage new memory, so that the reader keeps the old bytes and the tensor shows the mark. But a numpy array that shares the storage stays on the old memory:
after the swap, a write to the tensor no longer reached it. That is a new wrong answer, with no error.

**A third try** marked at once whatever the other call only reads, as could be done if that call had a copy. The bug's test passed, and `test_a_readers_input_outlasts_the_failure_of_both_calls` failed.
One lost host usually fails both groups, and the program then repeats the reader from an input that is all NaNs. So no copy helps: the same bytes are promised both to be marked and to be kept.
They are kept, as in an in-place call. They are whole, and never a part of a result.

**Closed in 0.7.** [One group owns a buffer at a time](../buffer-owners.md), so such a call is refused before it begins. `test_a_call_never_begins_on_what_another_groups_call_has_yet_to_read` replaces the tests of the tries.
