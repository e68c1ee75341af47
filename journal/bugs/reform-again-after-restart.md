# A rank lost its admission over an interrupt and a restart

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** Its `reform()` was interrupted, the others returned with it as a member, and its agent restarted. Its next try
was refused.

**Cause.** The interrupt closed its connection, so the agent could not stand in for it. The next try had a new agent, and so a new
ticket.

**Fix.** A ticket keeps its connection until the controller has answered it.

**Test.** `an_agent_restarts_between_two_tries_of_a_reform` in `tests/client/simulation/test_programs.py`, which also catches the
bug when it is planted again.

**Cost.** That agent takes up to 8 s to stop.
