# A module's thread local lost an installed package's object

**Found by** a tester, which is a model, on real processes. A cache in it was not put back, with no error.

**Cause.** To allow a file there, it was treated as a hook's variable is.

**Fix.** All that can be pickled of it is saved.

**Test.** `test_a_packages_object_in_a_modules_thread_local_is_put_back` in `tests/torch_backend/test_ordinary_loops.py`.
