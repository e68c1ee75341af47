# In a group of two hosts, a sender that loses large packets blames its peer

Found by a model. The healthy peer passed each reform's test, so nobody was left out and every step failed.

**Cause.** A sender [blames itself](small-packets-only.md) if full packets to other hosts of its group are lost too. Such a group has no other.

**Fix.** It probes up to three hosts outside the group: those that it watches for other groups, and then its neighbours in the topology's list. They may have no agent,
so a loss counts only if a small probe came back the same way.

**Left.** If none of those has an agent, nothing tells the two ends apart.

**Tests.** `test_a_group_of_two_hosts_blames_the_right_one` and the next, both simulated.
