# Sooner repairs, guests that add, and all-to-alls with no plan

This follows [whole jobs in the service](whole-jobs-in-service.md), and names jobs as that does. A model made all of these measurements.
Unless a table says otherwise, a figure is one run on three cores of a busy machine.

## After a dead switch

For `zones-2048-41-new`, 115 schedules crossed the switch. They had new slices after 8.4 s, and the target is 2 s.

**The roofline.** A schedule must be decoded, searched, encoded, verified, cut and stored. With NumPy that is about 25 ms, so 115 take 0.4 s of 8 cores, and 440 take 1.4 s.
The search's own moves are only 0.25 s of one core. But about 10 ms a schedule is Python in the one worker that holds the flow, and about 5 ms is in the leader. Those two add up, and no core helps them.

| Cause | Change | Before | After |
|---|---|---|---|
| A reduce-scatter's repeats were written out for every host | A slice holds one period, and its agent lists the pieces. An edge keeps its phase in every period | 8.4 s | 5.1 s |
| Each slice had the summary compressed again | It is one shared frame, always | 4.3 MB for 15 schedules | 1.8 MB |
| The leader answered all 768 roots, and reviewed all needs, before it started a solve | Needs that the fault has hit come first. The other roots hear once the repair has started | First solve at 1.2 s | 0.6 s |
| Each root's orders looked through all of the job's calls | An index by hosts | 0.5 s under a profiler | |
| Its periodic trim reviewed every need at once | It only follows the records | | |
| Each claim took three searches of the whole fabric | They search the group's own shortest paths | 0.28 s | 0.16 s |
| A repair tried certificates | It uses the cuts alone | 0.39 s under a profiler | None |
| One process certified and encoded every file | Forks do | 0.5 s of one core | Shared |

On 8 cores of a quiet machine, 90383f79 and this work ran by turns, three times each. None of these jobs was used to choose the changes, but for one profile of `segments`.

| Job | Schedules that crossed | Before, s | After, s |
|---|---|---|---|
| `segments-2048-51-new --no-short` | 88 before, 81 after | 4.8, 5.3, 5.3 | 2.5, 2.6, 2.8 |
| `zones-2048-51-new --no-short` | 220 | 5.2, 5.7, 6.4 | 3.7, 3.8, 4.4 |
| `zones-2048-51-new`, with short calls' plans | 440 | 5.5, 6.0, 6.2 | 4.4, 5.0, 5.1 |
| `blocks-2048-61`, with short calls' plans | 302 to 532 | 5.7, 6.2, 8.1 | 4.4, 4.4, 5.4 |

**The target is missed.** The benchmark's own 768 or more threads share those cores. In two of the runs of `blocks`, 135 and 173 untouched groups got new versions later, and none did before this work.
A repair that was cut short was replaced by a search that no longer counted as a repair, so its second look took in the whole flow. That is mended, but I found it by reading, and do not know that it was the cause.

**What failed.** I split a repair among workers, each beside the others' old bytes. That was a script, and was never committed. The parts pile onto the same empty links:

| Parts | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| The fullest link, in ms | 65 | 72 | 77 | 87 |
| The longest solve, in s | 1.1 | 0.9 | 0.7 | 0.3 |

A smaller budget for the search gained nothing, since the search is not what takes the time.

## The service beside `plan`

Cells are the service's fullest link over `plan`'s finish, with no deadline and 32 MiB of relay buffer for each call. `plan` ran at 90383f79.

| Option | `dragonfly-1024-7-new` | `segments-1024-7` | `zones-1024-7` | `segments-1024-7-new` |
|---|---|---|---|---|
| Before | 1.139 | 1.152 | 1.147 | 1.355 |
| One flow for all sizes | | 1.148 | | 1.339 |
| And no layers for kinds | 1.165 | 1.154 | 1.148 | |
| Or six hops | 1.192 | 1.342 | 1.147 | |
| Or 16 to 64 grains | 1.139 | 1.133 | 1.147 | |
| Or pieces of 1 KiB | 1.112 | 1.085 | 1.141 | |
| `plan`'s own search, with four hops and agents' pieces | 1.099 | 1.031 | 1.095 | |
| Guests add up terms, with `plan`'s work, but two flows | 1.033 | 1.143 | 1.147 | 1.092 |
| **The same as one flow, with the all-gathers below** | 1.033 | 1.049 | 1.145 | 1.035 |

The last two rows also have the search's better choice of guests.
`plan`'s own search looks good only by this measure. Its trees are deep everywhere, and agents' pieces are few, so its timetables took 1.30 to 1.89 times `plan`'s. Those of the last row take 1.10 to 1.17.
I first blamed the split into flows and the layers for kinds. The rule that a guest adds up no terms mattered most, and the split only once that had gone.

Of the twelve jobs with seed 7, nine are now within 1.05, two are at 1.052, and `zones-1024-7` is at **1.145**. These four columns chose the design, and no other seed was run.

A guest's sums have no room set aside: the pump bounds them, as it does its copies. **Their gain on agents was not measured.** On the two simulated dragonflies that I tried, the new rule made no clear difference.

## An all-gather's repeats

A tree of three hops that repeats four times loses a third of its step to filling and draining. But all of a chunk's pieces are one edge to agents, and many shards travel at once. So an all-gather now repeats as often as all shards together allow.

These are medians of four simulated steps, over the bound, for 16 MiB among 64 hosts on thin uplinks at real speed. That trial always had 32 repeats.

| Option | Static routes | ECMP |
|---|---|---|
| A period for each frame of a shard | 1.89 | 1.57 |
| **32 periods** | 1.11, but 1.95 in its first step | 1.30 |
| 32 periods, and one phase for all of a chunk's edges | 1.73 | 1.30 |

The last row sends a chunk's copies in one burst, which lost packets and had a link called dead. The second row drops more than the first too: 0.6% against 0.15% behind ECMP switches.

## A first all-to-all among thousands of hosts

A tree is no help, since its root would carry nearly everything. But the tables already give any pair that a slice lacks one whole edge, on a path that the sender finds. So a slice with no edges serves every all-to-all.

Simulated with no time for Python, 2,048 hosts made a first call from one rank to all, and one in pairs, in 10 ms each. That is the wait for the controllers' first answer. So did 544 hosts with bytes for every pair.
Such a dense call finds all of a host's routes in one callback, and was not run at 2,048 hosts.

## A version that survivors still ran

The leader collected the replans that were published first. A version that had run for long was therefore the first to go once its group failed. The last versions of an ended group now stay for an hour. A new leader does not know them.

## Designs left to try

- Inherit, list and time a repair's trees in C, for all calls at once. That is most of the one worker's time.
- Start the repair before the claims are found again, and publish a flow's plans as one record.
- Give a reduce-scatter many periods too, and let agents merge its pieces into frames at staggered times. `plan`'s own search could then serve as it is, and the service's three searches could go.
- Weigh each tree by its own depth. All are now weighed as the deepest, so a further hop can make the search worse.
- Tell roots a job's `avoid_links` and `no_relay`, so that such a job needs no plan of every pair either.
