# A module's `WeakKeyDictionary` or `threading.local` was not put back

**Found by** a tester, which is a model. After a host's loss the weights were wrong, with no error.

**Cause.** A class of the standard library that is not listed is taken to belong to the process.

**Fix.** The weak collections, `ChainMap` and the loop's thread's part of a `threading.local` are listed.

**Limits.** Others are not, such as [`array.array` and `ContextVar`](array-and-context-variable-not-put-back.md).

**Test.** `test_a_modules_weak_table_and_thread_local_are_put_back` in `tests/torch_backend/test_repeats.py`.
