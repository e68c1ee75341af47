# A receive from any rank failed over a rank that had closed, once an agent had restarted

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**Cause.** Only the closed rank's own agent knew that it had no more messages. After a restart of either end's agent, a new route went
to the controllers, which knew only of an exit.

**Fix.** Agents pass that word on to the leader. A process with several ranks now gives it for all of them, and not just its first.

**A later leader** did not know. Now each agent also repeats that word in its heartbeats, for its last 16 launches, and leaves it to the next agent.

That left out a subgroup's ranks, and a host whose agent had crashed or was switched off. So the leader now stores the word too. We had feared a write for every rank, but
one a second serves all of a launch's. It keeps a launch's last 512 groups.

**What is left.** The word is lost if the leader dies within that second, and the agent does too or the group was a subgroup.

**Cost.** A request from each agent when a rank closes or reforms its launch, and about 1 KB in each heartbeat.

**Test.** `test_a_rank_that_closed_in_order_is_not_taken_for_dead_after_a_restart`, `..._by_a_later_leader` and `test_nor_is_a_process_that_closed_with_several_ranks`
in `tests/client/simulation/test_lost_agent.py`.
`tests/client/test_farewells.py` has the stored cases.
