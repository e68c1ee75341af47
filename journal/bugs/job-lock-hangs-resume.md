# A lock from before `Job()` hangs the resumed job

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A host was lost while rank 0 held a `multiprocessing.Lock`. The resumed job stood with no error.

**Cause.** The lock is in shared memory, and the killed worker left it taken.

**Fix.** A later worker gives each lock and semaphore the value that it had at `Job()`. If other processes may share a lock, it waits 10 s for it instead, and then raises `InputError`.

**Cost.** `Job()` looks once through the program's objects.

**Test.** The case `holds_locks` of `test_a_resumed_program_finds_it_as_it_was` in `tests/torch_backend/job/test_forked.py`.
