# A reform wrote an old result over a buffer that the program had filled again

Testers, which were models, showed it twice. A head count's buffer was set to 1 again, and the count was 9 for 5. A record with padding was changed, and all ranks gathered the old value.

**Cause.** A digest decided whether the program had taken the buffer back. It cannot see the same bytes written again, and it skipped records with padding. A group's own reform did not even look.

**Fix.** A later call on the buffer, or changed bytes, prove that it was taken back. For a parent's reform, so does going on from the call's error. The reform then leaves the buffer alone, and testing `counted` raises.

**Failed try.** At first no reform wrote such a result, and asking whether the call counts did. That [caused a new bug](reading-outcome-overwrites-buffer.md), whose file has the costs and what is still open.

**Not taken.** Treating a subgroup's close as taking the buffer back would leave the manual's own recovery with no result. Making the array read-only misses its other views.

**Also fixed.** In a process with several ranks, one rank's buffer in place kept the others' outputs stale on `OutcomeUnknown`. They are now written at once.

**Tests.** `test_a_reform_spares_a_buffer_that_was_filled_with_the_same_bytes`, `test_a_change_is_noticed_in_records_with_padding` and the one after it, in `tests/client/simulation/test_buffers.py`.

**Closed in 0.7.** [A reform writes into no buffer](../buffer-owners.md), and the result comes from the call's error.
