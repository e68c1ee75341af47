# Whole jobs: first plans, repairs, guests and host order

This follows [one search for whole jobs](one-search.md), and names jobs as that does. A model made all of these measurements.
Unless a table says otherwise, a figure is one run on three cores of a busy machine, so only large differences count.

## A first plan

`plan --time-limit 0` took 13.4 s for `zones-4096-41-new` and 16.6 s for `dragonfly-4096-41-new`. A profile showed little search in that.

| Change | Stage of `zones-4096-41-new` | Before | After |
|---|---|---|---|
| One table of two-byte choices, made in C without Python's lock, for both the search and the verifier | Tables and the check of routes, in samples of all threads | 8.6 s | about 1.6 s |
| Twins' workloads are made and checked once | Loading | 0.85 s | 0.37 s |
| Cuts are summed for all alike calls at once | The first bound | 0.13 s | 0.03 s |
| Forks in place of threads, in the command only | Verifying; encoding | 3.2 s; 1.2 s, under a profiler | 1.2 s; 0.4 s |
| All of them | The whole plan | 13.4 s | 5.2 s |

The old tables had four bytes an entry, and just passed their cache's limit. So the verifier made some again for every call. A call's checks are about 150 short NumPy calls, which threads cannot share.

The first plan is only planted. On a dragonfly it was 5 to 28 times the bound, since a pair of cabinets has only a few cables.

## The time limit

The reserve was a constant for each node and link, or twice what planting took. It is now timed: one call in 32 is listed, verified and encoded, and again each time that half of the spare time has gone.
I also considered finishing the first plan at once, and falling back to it at the deadline. That keeps any limit, but would throw away a plan near 1.0 for one at 5 or more, to save a second.

The slack is generous, so on idle cores a limit of 15 s ends after 10 to 12.5 s. Under load the limit is still passed where the first plan alone takes longer. [The manual](../docs/benchmarks.md#whole-jobs) has the figures.

## After a dead switch

For `zones-2048-41-new`, 117 of 768 schedules crossed the switch. They had new slices after 7.7 s, and 129 others changed in the next 18 s.

| Cause | Before | Change | After |
|---|---|---|---|
| The leader listed every leaf's whole table, to learn which leaves were parted | 1.0 s | One walk in C, which tries a further class only if the first is dead | 0.13 s |
| Cutting slices, in processor time for a schedule | 71 ms | Paths are compared once for each route, and not for each host's edges | 49 ms |
| Only four workers verified and cut | | All of them do | |
| A flow that was far from its bound also tried deeper trees from scratch | Up to its budget of 4 s | One short search from the running trees | 1.4 s for 76 groups |
| Shares overlapped after a repair, so the whole flow got a second look | 129 others changed | Paces count, and not shares | 43 to 47 |
| The same | | While a link is dead, all count at the slowest pace of their kind, and a repair's second look covers only its own groups | None changed |

Using the slowest pace always was simpler, but left shares at 1.34 of a link after a drain had ended. The benchmark also misled me at first: its roots took all of a host's ranks, so no strided group matched its submitted plan.

**The target of 2 s is missed.** On three busy cores, that job still took 5.6 to 8.5 s, so the whole gained little that I could show. Cutting slices takes most of what is left: 6 to 9 processor seconds for one repair. A reduce-scatter's 32 to 256 repeats are written out as edges, of 80 bytes at each end.
The next design is to send an agent one period, and have it write out its own few edges. The phases would then need a rule that each host can work out alone.
After that come the leader's second before the solve starts, and the one worker that decodes and encodes every file of the flow.

## Guests in the service

The service's fullest link over `plan`'s finish, with 16 MiB of relay buffer for each call:

| Option | `dragonfly-1024-7-new` | `dragonfly-1024-2-new` | `blocks-1024-7-new` |
|---|---|---|---|
| Three hops among a group's own hosts | 2.21 | 1.47 | 1.19 |
| Four times the work | 2.21 | 1.47 | 1.19 |
| No layers for kinds | 2.08 | 1.42 | 1.19 |
| Five hops, and no guests | 1.26 | 1.25 | 1.14 |
| Guests, and three hops | 1.74 | 1.19 | 1.09 |
| Guests that may add up terms, four hops, and four times the work | 1.03 | 1.08 | 1.03 |
| Guests that add up none, four hops, from scratch | 1.13 | 1.08 | 1.02 |
| **The same, from the trees of the first row** | 1.14 | 1.05 | 1.02 |

A guest that adds up terms needs room that is set aside. Most hosts have given all of theirs to their own groups, so each guest would have those replanned. The pump bounds what is only passed on.

The gain survives on agents. With real bytes, eight hosts in two racks with two idle bridges took 1.11 times the bound, and 4.77 with no guests. On a simulated dragonfly of 64 hosts, steps took 1.31 to 1.42, and 1.49 to 1.63 with no guests.
When one of the two bridges was killed or paused in a step, every step was still exact, and steps were down to 1.4 times their earlier time within 15 s.

Of twelve jobs of 1,024 hosts with seed 7, six are within 1.05 of `plan`, and two more within 1.052. The others are at 1.14, 1.15, 1.15 and 1.34.
The layers for kinds and the few repeats cost something there too. `plan` itself ended at 1.086 on `segments-1024-7-new`, which is a new miss.

## Whole mixes on agents

These jobs have dispatches, combines, sums, gathers and a pipeline's sends at once, with one rank a host. Cells are steps' times over the bound.

| Job | How | As one flow | Each group alone |
|---|---|---|---|
| 8 hosts on thin uplinks | Real bytes, at slowdown 300 | | 1.05 to 1.29, and exact |
| 16 hosts on thin uplinks | Simulated, at slowdown 100 | | 1.04 |
| 128 hosts on four worn rails | Simulated, with rates divided by 2,000 | 1.80 to 1.96 | 1.63 to 2.28 |
| 128 hosts on a dragonfly | Simulated, with rates divided by 200 | **2.24 to 2.36** | |

The flows were planned at about 1.15 to 1.2. So on these two the agents lose more than a plan can gain, and I did not find out why. With latencies slowed too, a step lasted only about ten round trips, and took 2.3 to 5.6 times its bound.
A dispatch first makes one or two short calls, which then queue behind the other groups' bytes. That is my first suspect, but sums and gathers alone were as slow in those short steps.

## Host order

Each order of the axes is judged by moving the hosts' labels, not the calls, and is dropped at the first cut that is too slow. That takes under a second at 4,096 hosts.

| Job | Gain by the cuts | Gain of verified plans |
|---|---|---|
| `zones-2048-41-new` | 1.67 | 1.67 |
| `blocks-2048-41-new` | 1.37 | 1.37 |

In the simulator, a whole mix on 256 hosts with thin uplinks took 810 to 1,045 ms a step as given, and 309 to 384 ms as placed. The bounds were 524 and 284 ms.

Of twelve jobs of 2,048 and 4,096 hosts on new servers, five gain over 1.2. The six worn ones gain nothing from order, and 1.3 to 8 times from exchanging their slowest hosts for free ones.

## The two misses

| Try | `zones-1024-32` | `dragonfly-1024-32-new` |
|---|---|---|
| As before | 1.040 | 1.164 |
| Prices pooled by rack or by pod | Worse | Worse |
| A random search over graded prices for a dozen classes, for 14 s | 1.028 | Worse |
| A longer memory for the mean price | No gain | |
| A tier for a dragonfly's cabinets, found by their common neighbours (commit af0ad6f1) | | No gain |
| **0 or 1, changed greedily for each pair of pods and of heights** | 1.017 | No gain |
| Three times the work, and 16 seats | 1.017, by a lucky rounding | 1.040, in 140 processor seconds |

The last row's bound shows that the usual plan for the dragonfly is within 1.052 of the best. So most of that miss is the certificate's.

## Why the older planners stay

The search with free trees, on one call, beside what `plan` gives now. Each cell is the ratio, and the most routes at once on a port.

| Workload | Now | The search |
|---|---|---|
| `quarter` | 1.0000; 12 | 1.0000; 33 |
| `larchmont-worn` | 1.0007; 13 | 1.0005; **200** |
| `larchmont-bridged` | 1.0038; 13 | **1.35**; 282 |
| `torus` | 1.0025, in 2.5 processor seconds | 1.0079, in 11.7 |
| `larchmont-worn-gather` | 1.0040; 5 | 1.0036; 52 |
| `thin-gather` | 1.0019; 7 | 1.0113; 32 |

So neither `alltoall/` nor `gather/` can go without loss, and both use `periodic/`. `mix/shares.py` stays for the reasons in the earlier entry.
The search starts all of a call's sends at once, so a port has a route for every peer and strand. It needs the packing into epochs that `alltoall/` has, and a better start where hosts bridge two fabrics.
For the same reason `plan` still gives `rails-full` 114 routes on a port.
