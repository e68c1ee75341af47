# A message's error came 0.2 s later for each route

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** A rank with 40 peers heard of its frozen agent after 36 s.

**Cause.** Routes were aborted one after another, and each waited 0.2 s for the agent's answer. So did subgroups, as an exception left a `with`.

**Fix.** All aborts are sent first, and share that wait. The error came after 20.3 s.

**Test.** `test_many_routes_wait_for_a_frozen_agent_together` in `tests/client/simulation/test_lost_agent.py`.
