# An orderly shutdown barred a second shrink

Found by a tester, a model that had written none of the code. A job that stepped only in subgroups went from three hosts to two. One of those was shut down 15 s later, and the other could not reform.

**Cause.** A host had to know the revision of the group's record. But its own farewell wrote the record again, after its last heartbeat.

**Fix.** A record that is written again keeps the revision at which its generation formed, and a host need know only that.

**Test.** The last two in `tests/control/test_shrinking.py`. They were written after the fix. The tester's script failed before it, and passes.
