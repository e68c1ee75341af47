# `Job()` refuses scipy's harmless pool

Found by a tester, a model that had written none of the code. The first form of [the rules of a `Job`](../job-rules.md) brought it, and no release has it.

**How it showed.** `scipy.fft` with `workers=2` before `Job()` raised `InputError`.

**Cause.** Only a list of names was trusted.

**Fix.** Threads with no name of their own are also trusted if their library registers a handler for forks.

**Cost.** `Job()` reads that library's file.

**Test.** The case `has_harmless_threads_and_an_old_openmp` in `tests/torch_backend/job/test_forked.py`.
