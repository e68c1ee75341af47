# Votes by several ways

## The problem

Once frames were sprayed, the data of a step with a cut trunk was whole at 1.2 to 2 times the bound, but its commit took 130 ms more. Where switches hash, a cut takes a share of all ways,
so the spare is as likely to be dead as the first. A member then asked again by the same way, until the search for another began after 100 ms.

## Options

Times are from the last host's holding its result to the last return, in the simulated step in which a trunk is cut. Each is one seed, and a healthy commit takes 0.1 to 0.8 ms.

| Change, each on top of the last | 24 hosts, steps of 3 ms | Three tiers, steps of 40 ms |
|---|---|---|
| None | 131 ms | not measured |
| A host that has resent frames, or has lost a message, sends to the root by five ways for 2 s. The root then does the same to all, and gives orders beside the shortcut | 0.2 | 71 |
| Orders ask every member for copies | not measured | 46 |
| The root reminds even where witnesses could make up for a vote, and a member's first question goes by five ways | 0.1 | 4.4, and 2.9 with another seed |

The last row's remainder is one reminder, which waits 2 ms and two round trips. A go-ahead can still need one: it took 2.8 ms in the step after the cut, and 15 ms with the other seed.

- **Copies of the shortcut's own messages** were not built. Every host needs every witness's word, so with half of the ways between two racks dead, even three tries lose some. Their number also grows as the square of the hosts.
- **Copies always** would cost every healthy step. Resends are common in busy steps, though, so such a group is wary most of the time.
- **Over 64 hosts** the root could not read five copies of each vote. There only repeated messages go by several ways.
- **A loop to avoid:** a wary vote makes the root ask for copies. If that made members' votes wary, it would never end. So the two are separate flags.

## Not solved

With one of two spines dead under 50 simulated hosts at real speed, the commit of the step that is struck still took 20 to 140 ms. The cause has not been traced. Half of all ways are dead there, so five
copies still lose one word in 32, and a lost release is copied only once before its member asks, 40 ms later. The next thing to try is to repeat that copy while the group is wary.

Copies also cost leases. On four ECMP hosts that shared two cores, late answers made the group wary with no loss. Then 49% of its calls ran in C, at a median of 4.3 ms, against 86% and 2.3 ms with no copies
(one run each). On four cores, over 99% did. The C should drop orders that only repeat what it knows.

Both were taken up in [paced steps in C](paced-leases.md).

## An answer by one way

On new seeds, 4 of 40 simulated runs still had a commit of 100 to 165 ms after a cut. A trace showed a member that had missed the shortcut's confirmations. Its question went by five ways, but the root was not wary and answered by one.
That answer was lost, and so was the next, 43 ms later. The third came after 129 ms. A question about a step that has committed shows a loss, so its answer now goes by four ways. Making the root wary instead would have multiplied all of its orders for 2 s.

| Worst step over its bound, uncharged | Before | After |
|---|---|---|
| The four runs that showed it | 4.0, 4.0, 5.2, 12.8 | 1.3, 1.4, 1.7, 1.2 |
| Steps of 40 ms on pods, seeds 721 to 732: the three runs over 1.35 | 3.4, 3.8, 9.9 | 1.3, 1.5, **6.3** |
| The other nine, and twelve runs of 10 ms on rails | 1.09 to 1.34 | 1.09 to 1.34 |

The cause of the 6.3 (seed 727) has not been traced.
