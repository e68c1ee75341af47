# Failed calls kept their arrays until a garbage collection

A tester, which was a model, showed a job that ran out of memory after a few failures.

**Cause.** A generation's records refer to each other. They held each failed call's buffers, and its error, whose traceback held the program's frames. A closed subgroup's failed calls were kept on purpose, to fail later calls on their buffers.

**Fix.** A failed call lets go of its buffers when the guard forgets it. The program gets a copy of the stored error, which stays the same object while the program holds it.
Of a closed subgroup's call only addresses and weak references remain, unless another library owns the memory.

**Tests.** The last two in `tests/client/simulation/test_buffers.py`.
