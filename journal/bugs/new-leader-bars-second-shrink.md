# A group could not shrink again if the leader was lost with a host

Found by a tester, which is a model. Three hosts became two, which stepped only in a subgroup. One died with the leader 20 s later, and the other's reform was refused.

**Cause.** [An earlier fix](missed-admission-goes-on-twice.md) kept what each host knows only in the leader's memory.

**Fix.** The leader stores it, once after each shrink and once in each term. Storing every change would never end, since each write is a change for the hosts to learn.

**Test.** `test_the_next_leader_knows_which_hosts_can_tell_of_a_reform`.

**Cost.** A few more writes after a shrink or an election.
