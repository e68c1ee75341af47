# Cheap ports, sealed prices, and why the older planners stay

This follows [whole jobs in the service](whole-jobs-in-service.md), and names jobs as that does. A model made all of these measurements.
Work is counted in the search's own units, so ratios repeat exactly. Times are single runs on four cores of a busy machine, and [the manual](../docs/benchmarks.md#whole-jobs) has better ones.

## The problem

`segments-1024-7-new` ended at 1.086 and `dragonfly-1024-32-new` at 1.164. New seeds added `railonly-1024-62-new` at 1.115 and `segments-1024-62-new` at 1.024.
On the first, the mean fill fell by the same 2% in every pass until the work ran out. So the search was short of good proposals, and had not stalled.
Its prices said so too. A guest's port cost a third of a member's, which is just where a guest with two children breaks even, and no move gave a guest more than two.

## Better moves

The ratio of `segments-1024-7-new`, with under a third of the usual work:

| Change | Work, in millions | Ratio |
|---|---|---|
| As before | 120 | 1.285 |
| Only: of six drawn parents, try the one with the cheapest port | 120 | 1.143 |
| Only: of four drawn guests, try the one with the cheapest ports | 120 | 1.238 |
| Both, with two such parents in a visit | 120 | 1.073 |
| And halving the strands on peaks in every pass | 120 | 1.067 |
| And a new guest takes every neighbour that gains, with seats added on demand | 120 | 1.057 |
| The same | 160 | 1.052 |
| **And two seats at first, in place of eight** | 160 | 1.041 |

I expected more seats to help. Fewer did, since a guest that serves few nodes then never gets one.

These gained nothing: skipping parents that are further away than the present one; 16 draws; more latency for a tree; a higher toll on guests; searches through many relays in large jobs;
and letting pairs whose counts vary move for any gain. Eight hops in place of six gain about 1% on the dragonfly.

`larchmont-bridged` ended at 1.35, with its bridging cables under half full. A search for relays may try only 96 paths between leaves, and had spent them before its last step, to the sender's own leaf.
That step is now always tried, and the fullest link ends at 1.008.

## Sealed prices

With the better moves, most misses were the certificate's. Prices rounded to 0 or 1 proved either nearly the plan's time or about half of it, by luck.
Where all ports of a pod are the limit, one host whose ports round to 0 can copy and sum for the whole pod for nothing.

So a leaf's ports now get their mean price, and after rounding, a minimum cut between the priced leaves and all free ports is priced too. Cells are bounds in ms, from the same prices at one threshold.

| Job | Plan | Rounded | Sealed |
|---|---|---|---|
| `dragonfly-1024-73-new` | 67.1 | 38.1 | 65.9 |
| `zones-1024-32` | 171.1 | 108.6 | 169.2 |
| `zones-64-72-new` | 40.6 | 21.6 | 39.6 |

That replaces the greedy search over classes of links, which found 169.0 for the second job, and nothing for the first.

The mean price gave the latest pass a weight of 0.15. A large job has few passes, so it still had peaks from the first ones. With 0.4, `dragonfly-4096-81-new` went from 1.076 to 1.028. With 0.7 one job was worse, 1.017 against 1.006.
Pooling trunks by their racks was better on one dragonfly's graded prices, and took another job from 1.017 to 1.061.

## Routes on a port

The better moves use more guests, and took `rails-full` from 114 routes on a port to 250. Only the few groups on its worst links have so many.

| Option | `rails-full`: ratio, routes | `rails-training` |
|---|---|---|
| No limit | 1.0083, 250 | 1.0038, 29 |
| At most 16 strands a stream | 1.0109, 44 | |
| Near the bound, no halving once a call has 16 sends a port | 1.0090, 104 | 1.0099, 17 |
| **At the end, a strand joins another of its stream if the links have room** | 1.0083, 29 | 1.0038, 17 |

The aim of 16 is still missed. The irregular jobs have 16 to 753, and I did not look into which of their groups have the most.

## The first plan, and the time limit

Listing and timing calls in threads took 1.6 s at 4,096 hosts, and one by one it takes 0.9 s. Adding up the shares by their own links saved 0.3 s, and so did trying no certificate after the deadline.
Loading the verifier's code in a thread, beside the search, gained nothing that I could show.

Under load, a limit of 20 s stopped `dragonfly-4096-3-new` after 11 s, at 17 times its bound. The reserve for listing was three times its rehearsal, to allow for the threads. It is now 1.5 times.

## Results

The whole command on 8 cores of an idle machine, before and after, three times in turn:

| Job | Before | After |
|---|---|---|
| `dragonfly-1024-32-new` | 1.164 in 16 to 17 s | **1.041** in 14 to 16 s |
| `segments-1024-7-new` | 1.084 in 22 to 26 s | **1.044** in 14 to 17 s |
| `dragonfly-4096-91-new`, a new seed, with a limit of 30 s | 1.233 in 28.9 to 30.3 s | **1.059** in 30.3 to 30.8 s |
| First plans of seven jobs of 4,096 hosts | 4.4 to 12.5 s | 2.9 to 9.4 s |
| `dragonfly-4096-51-new` under load, with a limit of 15 s | 16.7 to 18.5 s | 14.2 to 15.4 s |

All three ratios still miss 1.02. So do `dragonfly-1024-71-new` at 1.108, `dragonfly-4096-3-new` at 1.050 and `dragonfly-4096-81-new` at 1.027, and two jobs of 64 hosts at about 1.03.
`railonly-1024-62-new` is now at 1.012. The commit that merges strands says 45 routes for `rails-full`, which was measured while pairs whose counts vary were merged too.

## Why the older planners stay

I deleted none of them. The search now comes near their ratios on one call, but not near the rest.

Each cell is the ratio, and the most routes at once on a port.

| Workload | The older planner | The search |
|---|---|---|
| `larchmont-worn` | 1.0007; 13 | 1.0015; 200 |
| `larchmont-bridged` | 1.0038; 13 | 1.0129; 305 |
| `worn-bridged` | 1.0047; 11 | 1.0055; 362 |
| `torus` | 1.0025, in 3 processor seconds | 1.0104, in 12 |
| `larchmont-worn-gather` | 1.0040; 5 | 1.0036; 43 |
| `thin-gather` | 1.0019; 7 | 1.0084; 35 |
| `torus-gather` | 1.0030 | 1.0077 |

| Planner | What only it does |
|---|---|
| `alltoall/` and `gather/` | They meet `--chunks 64 --epochs 200` at 1.002, and keep a port to 16 routes. The search passes bytes on only in a period, which those options rule out. An all-to-all's exact bound needs its graded prices too |
| `gather/layers.py` | It finds the trees of fewest hops, and so meets the fewest `--epochs` |
| `periodic/` | It slows a period until latency fits the relays' buffers. Recorded histories that once broke a promise also run it |
| `mix/shares.py` | `--exact` for groups, and relays under a fixed grid or a message cost |
| `small/`, `exact.py`, `nearby.py` | Latency-bound calls such as TE-CCL's; `--exact`; and the part of a cluster that the planners above run on |

## Left to try

- **Charge a guest for its own hop in the bound.** Most misses left have one or two full pods, in which guests' ports cost a little less than members'. The bound lets a tree use a guest's ports without paying to reach it, which is 2 / n of a tree with n members there.
- **Graded certificates by a linear program.** On `dragonfly-1024-71-new`, which ends at 1.10, only one cabinet's 340 trunks have a price. The search's own prices there are too noisy, and prove 55 ms beside a plan of 71.
- **Write a period out as chunks and epochs.** R repeats of G strands are R x G chunks. That would serve large jobs of groups under a fixed grid, where the search now allows only three hops.
- **Delete `alltoall/evenness.py`.** It evens each host's bytes over the epochs, but agents ignore an all-to-all's epochs. It changes the chunks of every simulated job whose counts vary, so all of those must be run.
- **Envoys in a fixed pattern,** so that a wide group's strands share routes.
