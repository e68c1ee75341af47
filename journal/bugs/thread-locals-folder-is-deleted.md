# A load deletes a temporary folder in a module's thread local

**Found by** a tester, which is a model, on real processes. After one host's loss, the survivor raised `FileNotFoundError`. 0.5.0 went on.

**Cause.** All that can be pickled of a thread local is saved, so a load puts a copy in its place. The original is dropped, and its finalizer deletes the folder.

For an installed package's object that owns such a folder, it came with [an earlier fix](thread-local-loses-packages-object.md). A bare `TemporaryDirectory` failed before it too, as did one in a module's attribute or a hook's variable.

**Fix.** `client/torch/folders.py` gives a survivor the original `TemporaryDirectory`, wherever the state holds it. A process that lacks it makes an empty folder of that name. The object that owns it is still put back.

**Rejected.** Leaving the owner as each process has it, as a file is. Its counts would then be wrong with no error.

**Limits.** No image has the folder's files, so a spare on another host lacks them. A subclass, or an owner with a finalizer of its own, still deletes its folder as a load drops it. In a thread local, 0.5.0 left all of these alone.

**An open bug of the fix.** A tester, a model that had written none of the code, had a module fill a new folder whenever `isdir` said that its own was gone. A load makes the folder again, empty, so the module raised `FileNotFoundError`. That program was right before. Making no folder would instead fail every spare that only writes to it. `test_a_spare_that_fills_a_missing_folder_again_has_its_files` is expected to fail.

**Cost.** A folder that a load has made is removed only by `cleanup()`.

**Tests.** `test_a_temporary_folder_in_a_modules_thread_local_outlasts_a_load` and the four after it, in `tests/torch_backend/test_ordinary_loops.py`. Those of the limits are expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `temporary_folder` in `tests/torch_backend/job/habits.py` gives the same bits.
