# A slow step hides a later cut (open)

Two testers, models that had written none of the code, found it on real agents. In a mesh of four hosts with `no_relay`, one cable fell to 8%, so that the call would end at 84 s, inside
its limit. Another was cut at 30 s, and the error came 78 s later, or 107 s after a restart. Six subgroups that only shared the links hid a cut for up to 129 s.

**Cause,** by reading. A step with no trouble at 26.5 s is spared. While it moves, a host that frames do not reach is then taken for one that only starves. The 24 s begin once all
other pairs have finished.

**Tried.** [One date for a call](slow-root-port-tells-late.md#one-date-for-a-call), with a plan that allows for a host's other steps. Three of the six subgroups still failed after 49 to 85 s.
The single call was as late as before.

**To try.** Tell a cut from a connection that starves: ask whether anything, even a datagram, has crossed between the two hosts, or whether the pair's path has a link that is known to be dead.

**Test.** `test_a_harmless_slowing_hides_no_later_cut` in `tests/simulation/test_crawling_ports.py`, which is expected to fail.
