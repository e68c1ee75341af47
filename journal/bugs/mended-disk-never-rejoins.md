# With one controller down, a disk that was full for a moment stopped the rest for good

Found by a tester, a model that had written none of the code. They waited for the third.

**Cause.** A refused write ends the etcd member, and a recovery needed every controller, since a disk cannot tell that it is old.

**Fix.** A process that has run since it was current can tell. A majority of those recovers without the rest, and promises not to join an earlier generation. The lowest index
that is heard coordinates.

**Not taken.** Retrying the write would not help when the full disk kills etcd itself.

**Test.** `tests/storage/test_broken_minority.py`.
