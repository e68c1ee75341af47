# A planned reform still left out a host that paused just after the last one

Found by a tester, a model that had written none of the code, in [that fix](routine-reform-evicts-on-short-cut.md). A host that pauses for 8 s, within 3 s of its group's forming, is left out after 2.5 s.
So is one whose pause meets a change of leader, after 4.6 s. The code before that fix did the same.

**Cause,** by reading. `Attendance._holders` wants a heartbeat that lists the present generation, and that host has sent none yet. A new leader waits only for the life of a heartbeat.

**Fix.** A host that has not been heard since the group formed, or since the term began, is [waited for as long as a pause may last](../launch-ids.md#pauses).

**Test.** `tests/client/simulation/test_pauses.py`.
