# A restore revived a grant that was revoked from another machine

Found by a tester, a model that had written none of the code. The manual asked for `revoke` to be run again.

**Cause.** Only controllers read their folders' notes.

**Fix.** [Agents keep revocations](revoke-in-pod-undone.md), and a command first sends the leader its own folder's notes.

**Test.** `tests/control/test_lost_revocations.py`.

**Cost.** One more request for each command from a folder with notes.
