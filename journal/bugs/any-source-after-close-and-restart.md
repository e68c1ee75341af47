# A receive from any rank failed over a rank that had closed, once an agent had restarted

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**Cause.** Only the closed rank's own agent knew that it had no more messages. After a restart of either end's agent, a new route went
to the controllers, which knew only of an exit.

**Fix.** Agents pass that word on to the leader. A process with several ranks now gives it for all of them, and not just its first.

**A later leader** did not know. Now each agent also repeats that word in its heartbeats, for its last 16 launches, and leaves it to the next agent.
Storing it would have cost a write for every rank that closes or reforms.

**What is left.** A later leader does not know of a subgroup's ranks, nor of a host whose agent has crashed or is switched off.

**Cost.** A request from each agent when a rank closes or reforms its launch, and about 1 KB in each heartbeat.

**Test.** `test_a_rank_that_closed_in_order_is_not_taken_for_dead_after_a_restart`, `..._by_a_later_leader` and `test_nor_is_a_process_that_closed_with_several_ranks`
in `tests/client/simulation/test_lost_agent.py`.

`test_no_rank_that_closed_in_order_is_taken_for_dead_by_a_later_leader` in `tests/client/simulation/test_open_bugs.py` shows what is left, and is expected to fail.
