# When `subgroup()` raised, the reform said that the call counts

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** One agent was frozen for 22 s. On its host `subgroup()` raised inside the manual's loop, `counted` was true, and the
rank applied the last sum again.

**Cause.** That error was noted nowhere, so the reform found that the program had met none. Nor did it break the group.

**Fix.** Any error or interruption in making a subgroup is noted as a call that never began, and breaks the parent. Bad arguments do neither.

**Test.** `test_a_subgroup_that_cannot_be_made_does_not_count_as_a_call_that_returned` in `tests/client/simulation/test_lost_agent.py`.
