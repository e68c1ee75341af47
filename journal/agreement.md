# The agreement: three flights, and one clock for the 30 seconds

Figures are from `python -m benchmarks.agreement`, on cores that other work kept busy. Its processor times vary
by a factor of two between runs; its counts are exact.

## The problem

- A short step paid five flights: data, vote, commit, confirmation, return. At 10 ms a flight that was most of
  a small step's distance from its bound.
- The root also set the pace, and took 71 ms for a small step of 256 hosts.
- Every group had its own heartbeats and ticks, and kept all its state for 120 s after its end.
- Each timeout ran from its own event. A host froze, the root froze 19 s later, and ranks waited 42 s.

## Three flights

A call may return only when every half of the group holds a witness of the commit ([why](reform.md#which-step-counts)).
So more than half of the hosts must learn that all hold, and all must learn that they have. In two flights after the data,
that is n x n/2 messages each way, whoever sends them.

| Option | Flights | Cost | Verdict |
|---|---|---|---|
| Through the root (`--through-root`) | 5 | 2 datagrams a member; 95 from the root of 64 | kept, for long steps and large groups |
| Return on the root's commit | 3 | none | no: a reform can miss a returned step |
| Everyone votes and confirms to everyone | 3 | 126 datagrams a host of 64 | not built |
| **Votes to a fixed bare majority, who confirm to all** | 3 | 64 a host on average; 95 from a witness | chosen |

A witness does no more than the root did, so on separate machines this always wins. Where hosts share cores, the n x n
messages cost more than two short flights save. The first rule was "any step under 1 s". It is now "any step under 50 round
trips", where the saving is 2% or more.

Direct messages are only a short cut. Nothing repeats them: a host that waits asks the root, as before. If confirmations go
missing twice running, the root decides 32 steps alone, so a dead way between two members costs two flights and not a timeout.

**What it cost.** The root is no longer the only one that can know of a commit. We first thought that making it a witness
would keep its verdicts certain, since nobody returns without it. That is wrong: another witness may already have told its
ranks, and they would take that to a reform. So a root that has shared its vote first halts the group, and is certain only when
some host has ended without voting. That is so for a late rank, a mismatch, an orderly restart and most deaths. Where the
silent host is the only one that has not voted, the others now raise `OutcomeUnknown` where they raised a plain error.
Asking every witness to swear that it has not confirmed would win back about half of those cases, for another state; we left it.

A version can change only at a commit that everyone hears of from the root, so the root does not share its vote in such a step.

A host now votes as soon as it is whole, before the root has checked the calls. Its vote carries a hash of the call and its share
of the counts' checksum. Otherwise a barrier or a step with counts would need a fourth flight. This is safe only because a
reform never counts a step for being held.

## What an agent pays

| | Before | Now |
|---|---|---|
| The root's processor, a small step of 256 hosts | 71 ms on real sockets | 5 ms simulated, without system calls |
| Its datagrams in that step | | 383 out, 34 kB |
| Datagrams from the root of 400 idle groups of 8 | 5,600 a second, by their heartbeats | 7 a second |
| Timers with no group and no client | a sweep every 5 s | none |
| Kept of a closed group | everything, for 120 s | its verdict, for the last 4,096 |

Heartbeats only while a call is open were the alternative to one for each pair of agents. They cost nothing at all, but a rank that
is computing would not hear of a dead root before the others reformed without it, and a fault before a call would be timed from the call.

## One clock

Every way of being stuck is now a *trouble* with a start: a silent host, a frozen rank, a peer that data does not reach, a trickle. It
is passed on after 3 s, so whoever is left can give up in time. Two pauses that overlap for 26 s in all therefore fail a step, though
each alone is harmless. With the root silent, nobody can tell that from a host that is gone.

A trickle was judged by the step's age, which failed one step 58 s after its link slowed. It is now judged by a forecast from 24 s of
progress. A rate alone would not do: when one host of 256 lags, the mean rate is tiny and the step still ends soon. A step that passes
that moment gets twice the limit, or a rate near the limit would fail it late.

## What the simulator found in this design

| Found | Change |
|---|---|
| Behind a long queue, each late answer to a ping set off more pings and statuses: 10 a second for each pair | Retries follow the measured round trip, and a ping's successor is timed from its sending |
| With a round trip of 20 s, a host hovered at the limit of silence and failed after 30 s | A message older than 13 s proves nothing |
| A host froze while the root's rank was late to make a subgroup, so there was no root to notice | Members hand the root's agent the membership, and it starts the root |
| A commit cleared a frozen rank's trouble, and so did a status from its idle host | Only whoever found a trouble ends it |
| A frozen rank's silence began when someone first asked | Agents ask every 2 s |

We also built an estimate of each peer's clock, so that a message's age would be exact. It kept a group alive over a way of 10 s, but
its steps then failed after 58 s for lack of acknowledgements. It was taken out before it was committed.

## Flights of a commit

| Step | Flights, with the data | With `can_reform=False` |
|---|---|---|
| Up to 64 hosts, and planned for under 50 round trips | 3 | 2 |
| Any other, or one at which the version changes | 5 | 3 |

A lost vote costs 2 ms and a few round trips. [Benchmarks](earlier-figures.md#the-agreement) has the costs, and
`protocol/agree/__init__.py` the rules.
