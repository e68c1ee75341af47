# A busy rank was thrown out of its group

Found by a tester, a model that had written none of the code. A rank held Python's lock beside its started calls, and was then told that its agent had died.

**Cause.** The agent's beats filled its socket, and a message that cannot be sent ends a connection.

**Fix.** No beat is sent while 16 KiB are unread. The socket's buffer is doubled, since the words of 64 open calls alone nearly filled it.

**Test.** `tests/agent/test_busy_ranks.py`.
