# A closed group's failed call kept its scratch memory

Found by a developer, a model. After 600 subgroups had each been aborted and closed with a 1 MB all-reduce that nobody waited for, the process held 2.4 GB.

**Cause.** Such a call is kept, so that a later call on its buffers fails. Its whole operation was kept with it.

**Fix.** It keeps only the buffers. One that raised `OutcomeUnknown` keeps all, since a parent's reform may deliver its result.

**Not built.** The buffers of up to 1,024 such calls stay too. A weak reference to an array says nothing of its memory, which may be a tensor's, and a later
call on that would read a failed output as a result.

**Test.** `test_such_a_call_keeps_no_scratch_memory` in `tests/client/test_hazards.py`.
