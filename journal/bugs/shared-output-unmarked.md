# Under PyTorch, a failed call's output is not marked if an earlier call uses it

A model that read the manual listed it. The call does raise, and so do later calls on that memory until the program has seen the error.

**Cause.** The earlier call is open in another group, which is whole. It is reading those bytes, or they are to hold its result.

**Fix.** If the other calls only read the output, the last of them marks it just before it succeeds. The program may not write to that memory until then, so no refill is lost.
Nothing is marked if one of them fails, since it must be repeatable, or if one writes there, since its result must be exact.

**A wrong guess.** Marking later was first thought to write to a tensor that the program had been given back.

**Open.** Between the error and the reader's end, the output has its old bytes. A large input is read in place while its call runs, so a private copy would have to be made as every call starts.
Putting the error off breaks the 30 s, since the reader's peer may be late. Failing the reader would break a group that has lost nobody.

**Tests.** `test_a_failed_calls_output_is_marked_once_another_has_read_it` shows the fix. `test_a_failed_call_spares_what_a_healthy_one_has_yet_to_read` in `tests/torch_backend/test_queued.py` shows what marking would break.
`test_a_failed_calls_output_is_marked_though_another_reads_it` there is expected to fail.
