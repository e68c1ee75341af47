# A group that was closed during a restart kept its name

A tester, which was a model that had written none of the code, found it in the first fix of [a waiting
launch](waiting-launch-ends-running-one.md). 0.3.0 did not have it.

**How it showed.** Ranks closed their group while an agent was away. Their next `connect()` was told that the launch might still
be running.

**Cause.** The new agent listed the old one's clients until they attached or exited, and these did neither.

**Fix.** Such a process holds the name only until it connects again, and for 25 s at most.

**Test.** `a_group_is_closed_while_an_agent_is_away` in `tests/client/simulation/test_programs.py`.
