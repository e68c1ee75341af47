# A process that had been replaced, but lived on, was called exited in its old subgroup

A model found it by reading [an earlier fix](send-late-after-two-kills.md), and showed it in the simulator. A restart then failed that subgroup, and its reform did not wait.

**Cause.** A replacement was taken for proof that the process before it had ended.

**Fix.** Not while its agent lists it as alive in that subgroup.

**What is left.** Agents list no routes, and nothing while they restart.

**Test.** `test_a_replaced_process_that_lives_on_is_only_late_in_its_old_subgroup` in `tests/client/simulation/test_lost_agent.py`.

`test_a_replaced_process_is_not_called_exited_while_its_own_agent_restarts` shows what is left, and is expected to fail. The restart fails the subgroup's call too.
