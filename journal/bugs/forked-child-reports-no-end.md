# A finished job's late replacement was told that the state was lost

Found by a tester, a model that had written none of the code.

**How it showed.** A program trained in a forked `multiprocessing.Process`. A host that returned after the job's end got `StateError`, and not `JobEnded`.

**Cause.** [An earlier fix](restart-between-runs-ends-job.md) reported a program's end only through `atexit`, which such a child skips.

**Fix.** A child also reports it through a finalizer of `multiprocessing`, unless an exception or a failing `sys.exit` is ending it. That was run on Python 3.11. A later one may have handled the exception by then.

A main process's `sys.exit(1)` needed [a later fix](exit-status-taken-for-finished.md).

**Test.** `tests/client/test_resting.py` shows both.
