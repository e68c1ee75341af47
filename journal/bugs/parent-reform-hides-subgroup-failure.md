# A routine reform of the parent hid a subgroup's failed call

Found by a tester, a model, in the fix for [an old subgroup's buffer](old-subgroup-blocks-buffer.md). The next call summed the -1s, and succeeded.

**Cause.** Every reform forgot its subgroups' failures, also when the program had met no error and so repeated nothing. A new `connect()` did
the same to every group.

**Fix.** A parent's reform frees them only after an error, and so does the group's own.
A new connection disregards earlier failures in its own calls alone.

**Test.** `test_a_routine_reform_does_not_hide_a_subgroups_failed_call` in `tests/client/simulation/test_messages.py`, and
`test_only_a_later_connection_may_reuse_a_failed_calls_buffer` in `tests/client/test_hazards.py`.
