# A launch that waited for a name ended the running one

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** At an agent's restart or a reform, the running ranks were refused for their size, or told that the group had
gone on without them.

**Cause.** A name was in use only while its root reported a working generation. And members' sizes were compared with those of
whoever was waiting.

**Fix.** Heartbeats list the places that a host's processes hold, and a name is in use while any is held
(`control/groups/liveness/attendance.py`). Only new processes are compared in size.

**Test.** `a_second_launch_waits_while_an_agent_restarts` in `tests/client/simulation/test_programs.py`, which also catches the
bug when it is planted again.

**Cost.** Some 100 bytes in each heartbeat for each process in each group. A launch that takes over a name on other hosts waits up
to 5.5 s for their heartbeats.
