# A reform wrote an old result over a buffer that the program had filled again

Testers, which were models, showed it twice. A head count's buffer was set to 1 again, and the count was 9 for 5. A record with padding was changed, and all ranks gathered the old value.

**Cause.** A digest decided whether the program had taken the buffer back. It cannot see the same bytes written again, and it skipped records with padding. A group's own reform did not even look.

**Fix.** No reform writes such a result. Asking whether the call counts does, since that is how a program shows that it wants the result. A later call on the buffer, or changed bytes,
still prove that it was taken back, and the answer then raises.

**Not taken.** Treating a subgroup's close as taking the buffer back would leave the manual's own recovery with no result. Making the array read-only misses its other views.

**Cost.** A program that copies the buffer before it asks gets the input.

**Also fixed.** In a process with several ranks, one rank's buffer in place kept the others' outputs stale on `OutcomeUnknown`. They are now written at once.

**Tests.** `test_a_result_in_doubt_is_written_only_for_a_program_that_wants_it` and the two after it, in `tests/client/simulation/test_buffers.py`.
