# A wait that was interrupted as it began left its call running

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** Ctrl-C came during `a @ b`, so the `wait()` after it raised. The program wrote to its buffer, and a late peer's sum had those bytes in it.

**Cause.** The wait [caught the exception](interrupt-at-entry-counts.md), but the abort was in a function that it had yet to enter.

**Fix.** Each wait's own handler aborts the group, for collectives and messages.

**Test.** `tests/client/test_interrupted_waits.py`.
