# A host that was killed while its agent stopped was reported after 22 s

A tester, which is a model, found it. An agent got SIGTERM during a step, and was killed with its rank before it had stopped. The host had a new agent 3 s later. The error had the kind `silent`.

**Cause.** The others waited for a restart in good order. The new agent knew nothing of the rank's end, since the old one would have listed its ranks only as it finished.

**Fix.** An agent now notes its ranks as they attach (`agent/crash_notes.py`), for the sake of another bug, so the next one reports their end. The same script gets its error after 3.6 s, with the kind `left`.

**What is no bug.** The error begins "is dead: its agent has stopped", and goes on to say that the rank has exited. Both are true, and `left` is also the kind if the agent does finish stopping.
A host that gets no new agent is still awaited for the 22 s of a restart, since its agent has announced one.

**Test.** `tests/client/simulation/test_killed_while_stopping.py`, which fails on 0.7.0.
