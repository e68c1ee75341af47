# Nothing cleared etcd's alarm at its quota

A lead from a tester, a model that had written none of the code, which had only read it there.

**Cause.** Past 2 GiB, etcd refuses writes until its alarm is cleared.

**Fix.** The quota is off, and [history is bounded in bytes](stated-room-is-too-small.md).

**Test.** None in the suite, as it takes minutes. In one run of each, a single etcd was given values of 1 MB. With the old flags it refused the 1,690th, and with the new ones it took all 2,400.
