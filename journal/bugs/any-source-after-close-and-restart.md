# A receive from any rank failed over a rank that had closed, once an agent had restarted

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**Cause.** Only the closed rank's own agent knew that it had no more messages. After a restart of either end's agent, a new route went
to the controllers, which knew only of an exit.

**Fix.** Agents pass that word on to the leader. A process with several ranks now gives it for all of them, and not just its first.

**What is left.** The leader keeps it in memory, so a later leader takes such a rank for dead. So does a receiver whose first try finds that host switched off and silent.
`test_a_rank_that_closed_in_order_is_not_taken_for_dead_by_a_later_leader` in `tests/client/simulation/test_open_bugs.py` is expected to fail.

**Cost.** A request from each agent when a rank closes or reforms its launch.

**Test.** `test_a_rank_that_closed_in_order_is_not_taken_for_dead_after_a_restart` in `tests/client/simulation/test_lost_agent.py`.
