# A crash during an election was taken for a pause

A model found it in recorded fault runs. A rank exited, and then a host died while the controllers had no leader. The reform waited 20 s.

**Cause.** A leader learns of a crash when the agent's connection closes. The new one had never had that connection, so it allowed for a pause.

**Fix.** During a reform, a new leader asks the group's first four hosts to try the agents that it has not heard. They report those that refuse connections, and the reform stops allowing for a pause there.
That says nothing about the host's ranks, so the wait for the last copy of a part of `run`'s state is as before.

**Rejected.** A refusal alone would not do. A host also refuses while its agent restarts in order, and only the last leader may have heard of that. So an agent that stops now tells those four hosts.

**Cost.** If both copies of that datagram are lost, during an election, and the host's rank is too busy to ask for time, the reform leaves it out.

**What still waits 20 s.** A subgroup's own first reform, since the controllers do not know its agents, and a group whose first four hosts are all lost.

**Tests.** `test_a_crash_during_an_election_is_not_taken_for_a_pause`, `test_a_paused_rank_is_awaited_though_the_new_leader_has_not_heard_its_agent` and `test_it_tells_a_crash_from_a_stop_and_a_pause`.

**Undone, so this is open.** A tester, also a model, showed that cost in 4 of 5 real runs: with one rail dead, both copies take the same way. Leaving out a rank that has only paused is worse than waiting 20 s.
A further try should send the word by every port, and believe a crash only if all four hosts report it. The first test is expected to fail again, and the last is gone.
