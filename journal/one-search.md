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

STEPS

## What was not deleted

`plan/mix/shares.py` stays, and `plan` now says when it runs. It serves `--exact`, and pairs that need relays under `--chunks`, `--epochs` or a message cost. The search passes bytes on only in a period.
With no period, a tree of d hops takes d times as long, and its relays hold whole chunks. So deleting that file would refuse inputs that 0.6.0 planned, or slow their plans several times.
To delete it, write each strand's chunks out as a pipeline, and let `spaced` keep the message cost.

RESULTS
