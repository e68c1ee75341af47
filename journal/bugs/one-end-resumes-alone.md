# One end of a route waited 22 s to resume after a real failure

A tester, which was a model that had written none of the code, saw it under random faults. Going on once took 25 s.

**Cause.** A route that is new, or has just resumed, takes a dead agent for a restart. The controllers called an agent dead only while its
host was silent, so not once the next agent had started. The other end had had its error, and never came. The other cases were verdicts that
[no restart explains](close-during-restart-is-late.md).

**Fix.** An agent that was killed is dead too if the next one has run for 2.5 s, and the resumption still lacks a rank of that host.

**Test.** `test_one_end_of_a_route_does_not_wait_alone_for_a_resumption` in `tests/client/simulation/test_lost_agent.py`.
