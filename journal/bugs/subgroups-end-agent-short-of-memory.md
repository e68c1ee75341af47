# Subgroups ended an agent with a memory limit

Found by a tester, a model that had written none of the code. Another job on the host failed with it.

**Cause.** Each group took about 40 KiB without asking, until the headroom was gone.

**Fix.** A group is refused unless the headroom, and some more for the others' calls, is still there.

**Test.** `test_a_group_is_refused_while_the_agent_still_has_memory_for_the_others`.
