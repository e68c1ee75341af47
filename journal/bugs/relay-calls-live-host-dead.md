# A relay called a restarted agent dead

Found by a tester, a model that had written none of the code. After an agent had restarted on another port, a pause of 4 s failed its group.

**Cause.** A relay that is in no group never learnt the new port. It passed a knock on to the old one, and reported the refusal.

**Fix.** It first asks the controllers where that agent is now. If none answers within a second, it reports the refusal only if that port is
its own too, as where all agents have one. Otherwise the host's silence tells, after 20 s.

**Test.** `test_a_relay_asks_where_an_agent_is_now` in `tests/agent/test_refusals.py`.
