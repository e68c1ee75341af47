# A load deletes a temporary folder in a module's thread local

**Found by** a tester, which is a model, on real processes. After one host's loss, the survivor raised `FileNotFoundError`. 0.5.0 went on.

**Cause.** All that can be pickled of a thread local is saved, so a load puts a copy in its place. The original is dropped, and its finalizer deletes the folder.

**Open.** No fix was tried. For an installed package's object that owns such a folder, it came with [an earlier fix](thread-local-loses-packages-object.md). That stays, since without it such an object's data is wrong with no error. A bare `TemporaryDirectory` failed before it too.

**Test.** `test_a_temporary_folder_in_a_modules_thread_local_outlasts_a_load` in `tests/torch_backend/test_ordinary_loops.py` is expected to fail.
