# One search for whole jobs

Ratios are over the certified joint bound. `python -m benchmarks.messy_jobs` writes the jobs that are named by fabric, hosts and seed. Seeds 1 to 4, 21 and 22 were used for tuning.
Times in the sections on single changes are single runs on up to five cores of a machine with twice as much work as it had cores, so only large differences count. A model made all of these measurements.

## The problem

0.6.0 met its targets only on the jobs that it was tuned to.

- **A cliff.** Joint paths refused a job whose groups' hosts, squared, summed to over a million. `plan` hid that error and planned each group alone on the whole fabric.
  `blocks-256-4` and all six `*-1024-2` jobs had no plan after 70 to 120 s.
- **Twins.** With a group for each rank of a server, eight calls have the same hosts and bytes. `plan` solved, verified and stored each. The service solved them once, but gave them the weight of one.
- **A pair had at most ten routes,** so hosts with 16 or 32 ports left some idle.
- **The label.** The service compared a flow with the tightest cut of the trees that it had chosen, not with the links' bound. So a flow on bad trees had a ratio near 1.
  On `dragonfly-1024-2-new` it published schedules at over four times the bound, with no label. A group that was solved alone was never labelled for being cut short.

## The options

| Option | Outcome |
|---|---|
| Merge twins and keep the old planner | `blocks-1024-2` took 15 s and ended at 1.351. `zones-4096-3` had no plan in 120 s, and took 18 GB |
| A local search over strands, in Numba, whose threads share the prices with no lock | 1.006 on both. Its kernels took 25 s to compile, and its threads gave another plan each time. It left cables between hosts, pairs with no route, latency, dispatches and message costs to the old code |
| **The same search in C, with lanes and those cases** | Kept. It compiles in under 3 s, and replaces all of `plan/joint` |

The first two were measured on a prototype. [The manual](../docs/planning.md#joint-paths) describes the method. It is multiplicative weights with a local oracle: there is no table of pairs and no list of paths.

A relay is a node of a strand's tree, even in a long chain on a torus. The other choice was a hop of several legs, as the old planner had. That needs a later pass for paths of one chunk that meet at a host,
and the search would not know a tree's true depth.

## The same plan on any number of cores

| Design | `examples/training` | `blocks-1024-2` | `segments-1024-2-new` |
|---|---|---|---|
| One lane | 1.002 in 0.1 s | 1.008 in 0.8 s | 1.010 in 9.2 s |
| Eight lanes with their own prices, whose changes are added up after each round | 1.071 in 9 s | 1.071 in 13 s | 1.065 in 150 s |
| **Eight lanes, whose proposals are judged again in a fixed order** | It has one lane | 1.008 in 0.9 s | 1.010 in 3.4 s |

I guessed that small rounds would keep the lanes from overshooting. That was wrong. A cheap link has room for many strands, each lane fills all of that room, and the link ends far above the top.
Judging each strand's net change on the true prices makes every round a descent. Every lane does that judging for itself, so no step is serial.

## What each change gained by itself

| Change | Job | Before | After |
|---|---|---|---|
| A compact copy of the forwarding tables, by leaf, switch and class | `zones-4096-3-new`, samples of a profile | 12,134 | 9,568 |
| Merging nodes that reach each other for nothing, before a certificate is checked | `dragonfly-4096-3-new`, processor seconds | 153 | 89 |
| Ending each stage of sharpness by a part of the work | The same job, the fullest link when the work is spent | 37.6 ms | 31.5 ms |
| Latency allowed to grow with the excess, in the first round, with twice the least work | `railonly-64-1-new` | 18.57 ms | 17.89 ms |
| More thresholds for prices of 0 or 1, and more rounds while a job is far from its bound | `railonly-256-21-new` | 1.205 | 1.018 |
| Halving fewer strands in each step, which leaves the work for more passes | `dragonfly-256-21-new` | 1.048 | 1.021 |
| No guests until soft prices have done without them | `segments-1024-2-new`, processor seconds to 1.0073 | 14 | 10 |
| A goal that rises in step with the work, from 1.0003 | `pods-full` | 1.0083 | 1.0048 |
| Each call's pace fitted to its flight | `sites-training` | 1.0050 | 1.0016 |
| A deputy in a slow host's first tree | 16 hosts, one at a twentieth of the rate, three hops | 1.21 | under 1.03 |
| More repeats for sums that overfill a relay, before they are sent straight | `dragonfly-1024-2-new` for agents | 2,313 ms | about 220 ms |
| A layer of prices for each kind of call | 32 hosts on rails, the all-gathers alone | 58 ms | 28 ms |
| Halving strands while varying counts are levelled | The same job, the all-to-alls alone | 55 ms | 51 ms |

The layers cost the sum of all kinds something: `dragonfly-1024-2-new` went from 209 to 226 ms, and `zones-1024-2` from 134 to 140. They stay, because a program may make each kind alone,
and without them one job's all-gathers alone took twice as long as 0.6.0's. With them that job's take 1.3 times as long as 0.6.0's, and the all-to-alls on rails 1.06 times. In the other eleven comparisons of a kind of gather or sum, none is slower.

## What failed

- **Walking three classes side by side,** so that their cache misses overlap. It saved 5% of the profile, and the compact table 21%.
- **Graded prices as a certificate.** On `blocks-256-21` the search's own prices prove 252 ms, and the same prices rounded to 0 or 1 prove 278.6, beside a plan of 284. A little noise in a price opens a cheap, deep tree that the bound must allow for.
- **Three more hops in each round, and not one.** Two jobs of 256 hosts ended 0.001 worse.
- **Drawn envoys.** They filled relay buffers unevenly, so that a group's sums went straight. Strands now take the hosts of a rack in turn.
- **Any gain as a reason for a longer route.** At sharp prices a rack's own all-to-all moved onto a spine, and was then replanned when that spine died. It now needs 5% of the time.
- **A search through many relays after a quarter of all fruitless visits,** in every small job. Jobs of 64 hosts took over 15 s. It is now one in fifty, unless pairs need relays.

## The service

Fullest link with one call of every group, in ms, from `plan_groups` with 16 MiB of relay buffer for each call:

| Job | 0.6.0 | Now | `plan` |
|---|---|---|---|
| `dragonfly-1024-2-new` | 1,029 | 226 | 154 |
| `zones-1024-2` | 266 | 140 | 134 |
| `pods-training` | 195.2 | 194.8 | 195.2 |
| `rails-training` | 4.15 | 4.15 | 4.07 |

The rest of the gap to `plan` is guests, trees of over three hops, and relayed all-to-alls, which agents are not given.

A flow is now compared with the bound of whole links, and is labelled if it was cut short over 1.1 times above that. The bound can be weak: on the dragonfly, cuts prove 107 ms. The label then errs towards a fallback,
and goes with the first search that is not cut short. A flow's fallbacks used to be retried in several batches, as each one's rest ended, which fixed most of the flow before the last batch was laid. They now go together.

A job's standing is found by a worker when somebody asks, and is kept until its plans or the links change. The other choices were to store a bound with each plan, which goes stale when groups leave or rates change,
and to have the leader add up cuts, which misses single full cables and would load the solver into it.

## Steps on agents

These jobs have experts' skewed all-to-alls beside strided sums and gathers, on worn links. `JOINT_FROM_GROUPS` was set to 4, so that jobs of this size are planned as one flow. Cells are a step's median time over its bound.

| Job | How | 0.6.0 | Now |
|---|---|---|---|
| 32 hosts in pods | Simulated, at slowdown 300 | 1.20 | 1.13 |
| 32 hosts on rails | The same | 1.86 | 1.54 |
| 32 hosts on a dragonfly | The same | 1.34 | 1.27 |
| 32 hosts in two sites | The same, with three seeds | 1.47, 1.58, 1.50 | **1.53, 1.62,** 1.51 |
| 16 hosts in pods | `bench` at slowdown 1,000, three times in turn | 1.36, 1.57, 1.45 | 1.52, 1.49, 1.35 |
| 16 hosts on a dragonfly | The same, twice | 1.37, 1.38 | 1.07, 1.10 |

The real bytes ran before the layers for kinds were added, and every step was exact. No job of over 128 hosts has been simulated on these plans. One of 128 hosts took 2.3 to 3.7 times its bound, and failed its first step on 0.6.0's plans.

## The time limit

The search stops early by about what emitting, verifying and writing will take. With fixed costs for each node and link, a limit of 15 s took 18 to 23 s at 4,096 hosts on busy cores.
The reserve now also follows how long planting took, and includes the check of the certificate. With both, `dragonfly-4096-3-new` took 33.7 s for a limit of 30 and ended at 1.12, on five cores that also ran tests.
With only the first, it took 39.6 s. So the limit is still passed on a busy machine, and I had no idle one to try.

## What was not deleted

`plan/mix/shares.py` stays, and `plan` now says when it runs. It serves `--exact`, and pairs that need relays under `--chunks`, `--epochs` or a message cost. The search passes bytes on only in a period.
With no period, a tree of d hops takes d times as long, and its relays hold whole chunks. So deleting that file would refuse inputs that 0.6.0 planned, or slow their plans several times.
To delete it, write each strand's chunks out as a pipeline, and let `spaced` keep the message cost.

## Results on new seeds

All six fabrics, worn and new, first planned after the last tuning. Each ran once, on five cores that other work shared.

| Hosts and seed | Within 1.02 | The others | Seconds, of those within 1.02 | GB |
|---|---|---|---|---|
| 256, seed 31 | 12 of 12, at worst 1.009 | | 2 to 7 | 0.2 |
| 1,024, seed 32 | 10 of 12, at worst 1.004 | **`dragonfly-1024-32-new` 1.164 in 37 s, and `zones-1024-32` 1.040 in 67 s** | 3 to 15 | 0.5 |
| 4,096, seed 33 | 12 of 12, at worst 1.007 | | 10 to 24 | 1.5 |

The tuning seeds had more misses. `dragonfly-4096-3-new` ends at 1.050, and five of eight jobs of 64 hosts ended at 1.02 to 1.08 before the last changes. In two of the three misses that I looked into, most of the gap closed under better rounding of the prices.
So the next thing to try is a search over the certificate's own 0s and 1s, or a bound for trees that holds up under graded prices.

| Older job | 0.6.0 | Now |
|---|---|---|
| `examples/training`; `examples/sites`; `examples/rails` | 1.0008; 1.0555; 1.0061 | 1.0004; 1.0541; **1.0077** |
| `pods-training`; `sites-training`; `rails-training` | 1.0021; 1.0059; 1.0040 | 1.0006; 1.0016; **1.0048** |
| `pods-full`; `dragonfly-full`; `rails-full` | 1.0056; 1.0005; 1.0101 | 1.0050; 1.0004; **1.0137** |
| `pods-8192`; `rails-gather` | 1.0017; 1.0295 | 1.0004; 1.0295 |
| Routes at once on a port: `rails-full`; `rails-gather` | 11; 41 | **114; 62** |
| 12 scattered groups on a torus of 256 hosts | 1.18, in 18 processor seconds | 1.12, in **32** |
| One all-to-all of 1,024 hosts for agents | 1.002, in 1.7 processor seconds | **1.003, in 4.6** |

`pods-8192`, `rails-gather` and the last two rows were measured a few changes before the end. TE-CCL's cases are single calls, and all of their finish times are as they were.
