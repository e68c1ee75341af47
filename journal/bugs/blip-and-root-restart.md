# A short cut during the root's restart failed the group as a death

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** A host was cut off for 12 s, and the root's agent restarted in order meanwhile. The host called that agent dead.

**Cause.** A stopping agent waits 8 s for hosts that it has not told. One that missed that met the new incarnation, and knew no better.

**Fix.** A client that is told that an agent has gone asks the leader whether one of the group's stopped in order, or other ranks are
resuming. If so, it resumes too.

**Cost.** A request before a dead agent is reported. If no controller answers, that error comes 1 s later.

**Test.** `test_a_host_that_is_cut_off_while_the_root_restarts_does_not_call_it_dead` in `tests/client/test_restarts.py`.
