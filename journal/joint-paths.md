# Joint paths: planning hundreds of groups as one flow

Figures are from the whole `timeweave plan` command on 2 cores of a machine that others were using, unless they say otherwise.
`python -m benchmarks.fabrics` writes the jobs. The three `*-training` rows were measured on the same fabrics with other wear; with
that script's wear they reach 1.0021, 1.0034 and 1.0059.

## The problem

A job of 192 groups on rails, or 384 on pods, had no plan after 240 s. Profiles of 0.4.0 showed three causes. Paths were listed in Python for every pair of
leaves. Each class of routes was a dictionary. Each group was planned, verified and stored with its own copy of the topology.

Two more faults had another cause. A flood gives each host a few lanes, which cannot fill 8 rails or 256 uplinks. One all-gather of 256 hosts on rails
spent 69 s in the linear program that mends lanes, and 19 s in list scheduling. A fallback on a share of such a fabric took up to 29 s, and ended up to 24 times above its bound.

## The design

Fix each call's trees, and balance all pairs as one flow, a few routes to a pair. If every send keeps one pace, the flow is already a schedule, and a
call's share is the sum of its paces. No epochs need packing. [The manual](../docs/planning.md#joint-paths) has the stages.

| Job | Groups | 0.4.0 | Now: seconds, worst of 3 | GB | Ratio |
|---|---|---|---|---|---|
| `pods-training` | 384 | none in 240 s | 6.4 (8.1 in another series) | 0.57 | 1.0016 |
| `rails-training` | 192 | none in 240 s | 2.5 (3.5) | 0.34 | 1.0041 |
| `sites-training` | 128 | not measured | 2.1 | 0.19 | 1.0085 |
| `examples/training`, one run | 33 | 8.1 s, 1.0079 | 1.7 | 0.20 | 1.0006 |
| `pods-full`, one run | 1,024 | not tried | 17 | 0.86 | 1.115 |
| `rails-full`, one run | 1,024 | not tried | 25 | 1.8 | 1.199 |
| `dragonfly-full`, one run | 1,024 | not tried | 12 | 0.44 | 1.021 |
| `pods-8192`, one run | 1,536 | not tried | 37 | 1.9 | 1.002 |

## What each change gained by itself

| Change | Before | After |
|---|---|---|
| Classes as arrays, and paths from a kernel. Fallback of an all-to-all of 32 hosts among 10,000 (`small_jobs`) | 463 ms | 96 ms |
| The same, for a reduce-scatter's fallback of 64 hosts across pods, still flooded | 14 s | 5 to 10 s |
| Joint paths for one gather on very many links: 256 hosts on unworn rails | 99 s under a profiler, 1.0165 | 4 to 5 s, 1.0167 |
| The same in the fallback (`fallbacks`, 24 cases): the slowest, and the worst ratio | 29 s, 24 | 1.0 to 1.5 s, 6.6 |
| Starting wide groups on one route a pair: routes at once on a port, `pods-training` | 30 | 15 |
| Deputies: `dragonfly-full`; `pods-full` | 1.195; 1.197 | 1.021; 1.115 |
| Reading the clock inside a pass of list scheduling: a reduce-scatter on rails with `--time-limit 10` | 15.9 s | 10.4 s |

Shares were not measured apart from the flow. The file of `pods-training` has 0.8 MB.
Fourteen workloads of the planning table, run once beside 0.4.0 before list scheduling was batched, gave the very same schedule, byte for byte.

Under skew, I loaded the routes of `rails-training` with five steps' real counts, and compared the fullest link with that step's tightest cut:

| Varying pairs | Ratio |
|---|---|
| Treated like any other | 1.28 to 1.44 |
| Started on all 8 ports, and moved only off full links | 1.24 to 1.44 |
| Also levelled where links have room | 1.24 to 1.26 |
| Laid and levelled alone, before the fixed pairs (kept) | 1.14 to 1.15 |

The steady 1.25 was the clue: gradients are a fifth of a host's bytes and had some of its ports to themselves, so a hot receiver's tokens crowded the others.

A planned ratio is a poor guide between the two methods. In the simulator, 32 hosts on 8 worn rails, slowed 30 times, ran six steps of about 512 MiB:

| Schedule | Planned | Median step, all-gather | Reduce-scatter |
|---|---|---|---|
| Flooded lanes | 1.02 to 1.04 | 1.9 | 2.7 to 2.9 |
| Joint paths, with no relay | 1.05 to 1.06 | 1.12 | 1.11 |

So a plan for agents keeps direct joint paths up to 1.1. That rests on this one fabric, and on no real bytes.

## What failed

- **Holding varying pairs still for the first passes** changed nothing, and is gone.
- **The flow's own smooth prices as a certificate.** Packing cuts under them took 27 s for 512 gathers, and proved no more than the tightest cut. Prices are now 0 or 1.
- **A rival for every plan above 1.008.** `sites-training` spent 20 s on it, to go from 1.0085 to 1.0067. Larger jobs now get one only above 1.02.
- **Periods in a plan for agents.** With a message cost, a streamed all-gather with envoys broke that cost between periods, and the verifier refused it. A schedule for agents now carries no such cost.
- **A table that is emptied when full.** On 8,192 hosts every class was made twice. It now keeps what fits.
- **Deleting the planner of shares** was the intent. It stays, because joint paths have no relays outside a group, and a torus needs them.

## The gap at 4,096 hosts

`pods-full` ended at 1.115 and `rails-full` at 1.199. I guessed that most of that was the bound's, which let switches copy. That was half right.

| Job | What was wrong | Now, with seeds 1 and 7 |
|---|---|---|
| `pods-full` | The bound came from one host's ports, but the pods' uplinks needed 1.05 to 1.11 times that | 1.0057, 1.0037 |
| `rails-full` | The trees. Every host counted as slow, so none could be a deputy, and a whole deputy's work would have overloaded it | 1.0198, 1.0178 |
| `dragonfly-full` | A few cables between groups are full. Neither change touches that | 1.0213, 1.0034 |

The bound now shifts each price across the switches, which leaves every route's price the same. A shard then pays to leave a pod once for each pod that it enters. All the links
that leave a tier are tried as the priced set. *Relief* hands single hops of a tree to members in cuts that have room. The two were not measured apart.

An all-to-all's fallback for agents now takes joint paths. Its worst case in `fallbacks all-to-all` fell from 19 times its bound to 1.8, in at most 0.2 s.

## What is left

[Priced trees](priced-trees.md) goes on from here, with relays, dispatches and the fallbacks.

- On worn rails one gather reaches 1.0295, with 41 routes at once on a port. Its links need 1.004, and the rest is one latency of 10 us in a step of 400.
  Sending the last bytes on the 4 us routes could at best give 1.014, but would double the sends. I did not build it.
  On rails thinned 2:1, list scheduling still takes over 20 s and gains nothing.
- With `--chunks 64 --epochs 200`, a gather takes 16 s whatever the limit, since its first schedule takes that long.
