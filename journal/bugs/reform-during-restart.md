# A reform dropped a rank whose agent was restarting

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** The agent was away for 7 s of the 22 that it is allowed.

**Cause.** Such a rank asked for time for 3 s only, and a busy one could not ask at all.

**Fix.** A reform waits for a host whose agent has said that it is stopping, for those 22 s, unless its ranks are known to have
exited.

**Test.** `a_reform_falls_into_a_restart` in `tests/client/simulation/test_programs.py`, which also catches the bug when it is
planted again.

**Cost.** A host that is shut down in order, and vanishes without closing a connection, is waited for as long.
