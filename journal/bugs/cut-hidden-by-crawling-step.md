# A slow step hides a later cut

Two testers, models that had written none of the code, found it on real agents. In a mesh of four hosts with `no_relay`, one cable fell to 8%, so that the call would end at 84 s, inside
its limit. Another was cut at 30 s, and the error came 78 s later, or 107 s after a restart. Six subgroups that only shared the links hid a cut for up to 129 s.

**Cause,** by reading. A step with no trouble at 26.5 s is spared. While it moves, a host that frames do not reach is then taken for one that only starves. The 24 s begin once all
other pairs have finished.

**Tried.** [One date for a call](slow-root-port-tells-late.md#one-date-for-a-call), with a plan that allows for a host's other steps. Three of the six subgroups still failed after 49 to 85 s.
The single call was as late as before.

**Wrong guess.** That the coordinator's belief would tell a cut from a connection that starves. In a simulated case it named no slow link for seconds at a time, and never the dead one,
while healthy connections starved for 18 s.

**Fix.** A host whose step is spared sends itself probes along the paths of its unanswered frames (`agree/cuts.py`). Datagrams do not back off, so some get through a full queue. A peer that
has returned none of 24 has its 24 s as in any other step. In a simulated mesh the error comes 24.5 s after the cut, and without probes 56 s.

**Repairs that kept the queue full.** Behind a port at 2%, a frame took 3 s. Its copies and reset connections filled the queue for 35 s, and a spared step then failed late. A probe that returns late now suspends
that peer's repairs. Of 24 courses of that case, one still fails, after 68 s: the queue is offered ten times its rate, and hardly a probe returns. Before, two of the first 12 did.

**Large packets.** Probes were small, so a link that lost only large packets passed for starvation. The first try took a probe that returns at once for proof that there is no queue.
That was not enough: by then the only host with frames left for the victim was the slow one, whose probes all wait. So a small probe that returns is now followed by a full packet, for one peer at a time.
Eight of those lost in a row show a cut. That costs up to one full packet in 1.25 s on a slow link, and a connection that starves for 24 s with such luck fails its step. One simulated step behind a port at 4.5%, with a queue of 16 KiB, failed after 40 s, and finished once those losses were not counted. Of 106 random ones at 4 to 10%, none failed late in its first 90 s.

**Tests.** `tests/simulation/test_cut_in_a_slow_step.py`, and `test_a_harmless_slowing_hides_no_later_cut`.
