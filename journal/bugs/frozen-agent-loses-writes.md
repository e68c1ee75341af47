# Before Linux 5.14, taking an array back from a frozen agent lost writes

Found by a developer, a model, by reading. The manual only warned of it.

**Cause.** The array is mapped copy-on-write, and each page must then be written once, to part it from the agent's. That took
`MADV_POPULATE_WRITE`. Where that failed the array was copied, and what other threads wrote meanwhile was lost. An array that a fork
had made private was not parted at all, so a waking agent could still change it.

**Fix.** A loop in C writes each page's first byte back to it, atomically. It needs nothing of the kernel, so there is one way on all.

**Test.** `tests/client/test_taking_back.py`, with a `madvise` that fails. Both cases failed before. No old kernel was run.
