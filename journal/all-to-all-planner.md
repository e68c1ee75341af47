# Choosing the all-to-all planner

Times here come from a shared 32-core machine that was often overloaded, mostly from single runs. They
show sizes of effects; [a later table](earlier-figures.md#planning) has the figures to quote.

## Why TE-CCL stops scaling

Early experiments, made before this code existed, ran TE-CCL's model under HiGHS on small leaf/spine
clusters. (It is written for Gurobi, which would move the limits somewhat.)

| Endpoints | All-to-all, a linear program | All-gather, an integer program |
|---|---|---|
| 8 | 86 thousand variables, 0.6 s | 16 thousand, 40 s |
| 16 | 1.3 million, 46 s | 93 thousand, 17% from its bound after 3 min |
| 32 | 18 million, not solved | 624 thousand, not even the relaxation |

The usual explanation, a cubic number of variables, points at the wrong thing. A densely allocated
list does exhaust memory at 128 endpoints, but the solver gives up at 32. The cause is that the model has a
variable for each source, link and time step, and that the number of steps is no constant: it rises with the
hosts, the chunks and the spread of link speeds. Doubling the hosts multiplied the variables by 14 or 15.

Yet sources interact only through how full each link is in each step. So a planner needs links x epochs
of shared state, and can treat chunks one at a time against it.

## The options

| Option | Evidence | Verdict |
|---|---|---|
| The time-expanded program | above | kept for a few hosts, as the reference |
| The static flow as one LP | 26.5 s for 256 worn hosts (early experiment) | too slow; the tests use it as the reference for the bound |
| Birkhoff stages | ratio 1.72, 18 s at 128 hosts (early experiment) | blind to the spine |
| Soft paths by a dense inverse, heavy-ball prices, a large and a small chunk for each pair | 1.001 without relays, but 55 s for the flow at 2,048 hosts and 1.07 on worn spare cables (early experiments) | the starting point |
| Soft paths by one Dijkstra for each target, L-BFGS prices, chunks split on demand | 1.001 without relays, 4-6 s for the flow at 2,048 hosts, 1.005 on worn spare cables | chosen |

What changed from the starting point, and why:

- **No inverse.** Summing over all walks diverges on dense graphs and underflows on long ones. Summing only over arcs
  that lead to a node settled earlier does neither. The price is a small jump in the objective when two nodes change order, so the
  line search also accepts a step on its slopes.
- **The flow runs on the route table**, with each switch split into an entry and an exit. Avoided links and ECMP then need no
  repair afterwards. A second run on the physical graph is made only if the certificate falls short.
- **Prices rise in stages.** My first version multiplied them by 2 to 4 between stages. On worn spare cables that threw a
  flow that was within 0.1% out to 50% above the bound, and 60 steps did not bring it back: part of each price only offsets the cost of
  hops, and must not grow. Stages now extrapolate from the last two, and stop as soon as a bound proves the flow.
- **The certificate is usually a cut.** With spare cables, the soft prices proved 0.154 s when the same prices rounded to 0
  or 1 proved the optimum, 0.2148 s.
- **Split only where it helps.** A basic solution of an LP splits about as many pairs as it has tight constraints. Splitting
  by line search, only chunks in the fullest cells, gives 65,603 chunks for 65,280 pairs on the worn cluster. Two for each pair would double
  the agents' frames.

## What did not work

- **Threads for bands of epochs** (commit b51a227). Bands share no cell, so the result was deterministic. But the few chunks that can fill the
  first and last epochs of a pipeline had to diffuse there band by band: the torus reached 1.021 and small buffers 1.089, against 1.003
  and 1.002 on one thread with wide windows and less work. Removed.
- **Blaming reference counts.** I expected numba's counting to explain 10 us a move. Switching it off gained little that I could tell from noise; shorter,
  branch-free loops in the dynamic program and fewer passes did the rest.
- **A sharper potential when progress stalls.** I guessed that the soft maximum hid the last few percent. Sharper was the same or worse (a
  48-host mesh: 1.047 against 1.022). The packing was jammed, and finer first chunks freed it (a permutation on a dragonfly: 1.095 to 1.018).
- **Counting chunks as routes** for the limit of 16 on a port. On a rail network hundreds of chunks share 7 routes, and the ratio was 1.19. Counting distinct
  routes gave 1.003.

## The cost of messages

At a slowdown of 1,000, a host's 20 sends in an epoch start 0.1 ms apart. Ending them together lost 0.7% and gave 1.011. Now an epoch's sends
run on into the next one's ramp where their links have room: 1.004 to 1.007, of which 0.003 is the last byte's flight.

## ECMP

A sender that cannot choose a path gets an even share on each, and can still steer by its ports. Ratios on 256 hosts, as a fluid:

| Cluster | Static routes | ECMP, expected | ECMP, 4 flows a pair hashed at random (median of 20) |
|---|---|---|---|
| healthy | 1.001 | 1.001 | 1.04 |
| one uplink at 25% | 1.001 | 1.45 | 1.49 |
| worn | 1.001 | 1.43 | 1.45 |

## The stages and their limits

| Stage | Decides | How |
|---|---|---|
| Flow | A rate on every path, and a price on every link | Pairs take soft shortest paths. L-BFGS raises the prices until the busiest link's time meets the bound |
| Paths | Which bytes take which path | It draws paths from the flow, then moves pairs off the fullest links |
| Epochs | An epoch for each send | A dynamic program finds each chunk's cheapest place over links and buffers |
| Times | Each send's start and end | An epoch lasts as long as its fullest link needs |

The prices are the certificate. The flow takes only routes that the fabric [offers](../docs/networks.md), while the bound allows any
path, so the ratio includes what the route table costs. Agents keep the paths, and
[spread their bytes over the step](../docs/architecture.md#one-call-through-the-code); the epochs prove that links and buffers can meet the finish.

Relays are used where a pair has no route, or where they save more than they cost. A pair's bytes are one chunk unless they must be
cut to fit an epoch or a buffer, or to even out the links. With varying counts, each host's bytes are shared among its links by their
rates. Beyond 2,048 epochs the schedule [repeats a period](../docs/planning-periodic.md).

Every new route costs a connection. So a replan keeps the running schedule's paths, and moves bytes only off links that are now overfull.

- Work and memory grow with hosts². Two tiers of switches reach the [limit on routes](../docs/formats.md#limits) at 5,000 hosts.
- Paths are fixed before epochs. Where a few large flows cross many relays, filling the pipeline costs a few percent.
- A schedule for uniform counts cannot suit every matrix. The worst is a hot receiver with one weak port, in a rack whose uplinks
  are uneven the other way. Queues must then absorb overfull epochs.
- If avoided links break every offered route of a pair and no relay joins it, planning fails, even if the switches have another path. [No frame could take it](bugs/no-offered-route.md).
