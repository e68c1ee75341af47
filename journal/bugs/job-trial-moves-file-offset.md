# A `Job`'s trial moves the offset of the program's data file

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** With no fault, step 8 read batch 12 from a `TemporaryFile()` made before `Job()`.

**Cause.** Forks share a file's offset, and a worker opened only read-only files anew.

**Fix.** Each worker opens anew every file that it can read, at the offset that `Job()` found. A writable file that stood at its end may be a log, so only a trial opens that anew.

**Cost.** None.

**Test.** The case `writes_files` of `test_a_resumed_program_finds_it_as_it_was` in `tests/torch_backend/job/test_forked.py`.
