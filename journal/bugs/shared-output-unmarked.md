# Under PyTorch, a failed call's output is not marked if an earlier call uses it

A model that read the manual listed it. The call does raise, and so do later calls on that memory until the program has seen the error.

**Cause.** The earlier call is open in another group, which is whole. It is reading those bytes, or they are to hold its result.

**No fix is possible** that keeps the other promises. Marking at once gives that call, which succeeds, wrong bytes. Putting the error off until it ends breaks the 30 s, since its peer may be late.
Marking after it ends would erase its result, or write to a tensor that the program has already been given back. Failing it too would break a group that has lost nobody.

**Test.** `test_a_failed_call_spares_what_a_healthy_one_has_yet_to_read` in `tests/torch_backend/test_queued.py` shows what marking would break.
`test_a_failed_calls_output_is_marked_though_another_reads_it` there is expected to fail.
