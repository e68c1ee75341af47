# A routine reform left out a host that was paused, or cut off from the controllers, for 8 s

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**Cause.** An agent's word that a rank is alive stood for 4.5 s.

**Fix.** It stands for 20 s if no rank has met a fault, unless that agent is known to have ended.

**Cost.** Such a reform takes up to 20 s if a host has fallen silent for good.

**Test.** `test_a_routine_reform_outlasts_a_pause_of_a_host` in `tests/client/simulation/test_lost_agent.py`.
