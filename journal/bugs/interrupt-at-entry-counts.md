# A call that is interrupted as it begins is said to count

Found by a model that read the client, and shown on real processes. A rank got Ctrl-C during `a @ a`, just before an all-reduce. Its `reform()` said
`counted`, with zeros in `out`, while the other rank's said that the call did not count.

**Cause.** Python handles a signal that comes during an operator only at the entry of the next function. That was the call's, before its `try`, so the
client never knew of the call. The window is as long as the operator, not a few bytecodes.

**Fix.** The first row of each such function's table of handlers now starts at its entry (`client/session/entry.py`), in blocking calls, started calls, waits and `subgroup()`.
The helper was tried on Python 3.11 to 3.15, and up to 3.14 under a profiler and `sys.settrace` too.

**Not built.** `reform()` could search the traceback of the exception that is being handled. That misses a loop that reforms after its `except` block, as the manual's does.

**What remains.** An exception in the program's own code, such as a call's arguments, is no call's, and `counted` is then true.

**Cost.** One more function call for each collective.

**Test.** `tests/client/test_entry.py`.
