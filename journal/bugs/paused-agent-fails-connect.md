# A short pause of an agent failed `connect()`

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** An agent was paused for 8 s while its rank waited. The rank was admitted, and was at once told that the agent
had died.

**Cause.** The client hung up on an agent that took 4 s to answer, and then entered the group on that connection.

**Fix.** It keeps the connection, and skips the answers that come late.

**Test.** `an_agent_pauses_as_its_rank_is_admitted` in `tests/client/simulation/test_programs.py`, which also catches the bug when
it is planted again.
