# An old GNU OpenMP makes `Job()` raise `AttributeError`

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** Importing scikit-learn 1.7.2 was enough.

**Cause.** `Job()` called `omp_pause_resource_all` in every loaded libgomp, and that one lacks it.

**Fix.** Such a library is skipped. If it has started threads, they are refused like any others.

**Cost.** None.

**Test.** The case `has_harmless_threads_and_an_old_openmp` in `tests/torch_backend/job/test_forked.py`.
