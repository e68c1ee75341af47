# A first message to a new peer put off the other messages' errors

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** A rank's agent froze with a receive open. A first send followed 16 s later, and the receive raised after 36 s.

**Cause.** Opening the route waited a fresh 20 s for the agent, with the lock that the receive's error needed. `subgroup()` waited so too.

**Fix.** Both look every second whether their group or a route has failed, or another group has given the agent up. The error came after 20 s.

**Test.** `test_waiting_for_a_frozen_agent_puts_off_no_error` in `tests/client/simulation/test_lost_agent.py`.
