# Nothing cleared etcd's alarm at its quota

A lead from a tester, a model that had written none of the code, which had only read it there. It was not reproduced.

**Cause.** Past 2 GiB, etcd refuses writes until its alarm is cleared.

**Fix.** The quota is off, and [history is bounded in bytes](stated-room-is-too-small.md).

**Test.** None, as it would have to write 2 GiB.
