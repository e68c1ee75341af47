# A signal handler's call in another group can hang its rank

Found by a tester, a model that had written none of the code. A handler made small all-reduces in one group while the program made them in another.
One rank hung for good in every run, with no error.

**Cause.** The handler interrupted a call that held the lock on the process's slab of scratch memory, and then needed it.

**The same mistake elsewhere.** Four more locks served the whole process. They were re-entrant, but a handler's messages and queued calls need other threads,
which would wait for them: those of callbacks, of shared arrays, of the profiler's events, and the one inside Python 3.11's `cached_property`.

**Fix.** No group's thread waits long for a lock that another group's call may hold. Slabs, callbacks and cached properties take none, and each profiler event has its own.
An array is left unshared if the index of shared ones is not free within a second.

**Test.** `tests/torch_backend/test_handlers.py` makes calls in another group at every line of a call.
