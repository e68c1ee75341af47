# The exit of a long-replaced process failed a restart

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** A frozen process was killed 35 s after its replacement had joined. The next restart failed, saying that the
rank had exited.

**Cause.** The leader remembered replacements for 30 s, and only in its own term.

**Fix.** The launch's record has the generation that admitted each rank's process. Exits from before it are ignored.

**Test.** `a_replaced_process_ends_long_after` in `tests/client/simulation/test_programs.py`, which also catches the bug when it
is planted again.
