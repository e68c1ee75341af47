# A planned reform still leaves out a host that paused just after the last one (open)

Found by a tester, a model that had written none of the code, in [that fix](routine-reform-evicts-on-short-cut.md). A host that pauses for 8 s, within 3 s of its group's forming, is left out after 2.5 s.
So is one whose pause meets a change of leader, after 4.6 s. The code before that fix did the same.

**Cause,** by reading. `Attendance._holders` wants a heartbeat that lists the present generation, and that host has sent none yet. A new leader waits only for the life of a heartbeat.

**To try.** No fix has been tried. Being admitted could count as a sign of life for as long as a pause may last, and a new term could last that long too.

**Test.** `test_it_does_so_just_after_the_group_has_formed_too` in `tests/client/simulation/test_lost_agent.py` is expected to fail. The change of leader has no test.
