# A host killed during its agent's restart was reported after 21 s

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** Its agent had stopped in order 2 s before.

**Cause.** With no agent, nothing reported its ranks' exits.

**Fix.** A rank with no agent keeps asking the leader for time, on one connection. If that closes, and the rank is not heard
within 2.5 s, it has exited. Marking the whole host dead would have failed other jobs' busy ranks.

**Test.** `a_host_is_killed_while_its_agent_is_away` in `tests/client/simulation/test_programs.py`, which also catches the bug
when it is planted again.

**Cost.** A request a second from each such rank. A host that loses power closes nothing, and still takes 22 s.
