# The same bits on any schedule

A schedule fixes the order of a float sum, and a slow link brings a new schedule. With an uplink at 10%, a third of an all-reduce's
elements changed between two calls on the same inputs, though the program had set `torch.use_deterministic_algorithms(True)`. So did a
reduce-scatter and a `combine`. The backend never read the setting.

## Which order

| Option | Verdict |
|---|---|
| Keep the first schedule for the whole launch | Not built. Another launch plans anew, and a cut link forces another tree |
| Keep the trees, and sum exactly, so that order is irrelevant | Not built. An exact sum of float32 needs about 280 bits an element. Fewer bits need an agreed exponent, which is a further step, and lose small terms |
| Each host sums its ranks, and hosts' sums are added in order | Not built. It would send an eighth of the bytes, but the same ranks on other hosts would give other bits |
| **Every term goes to the rank that gets the result, which adds them in rank order** | Chosen. The plain client had it for reductions, as `reproducible=True` |

Passing that keyword on was not enough, for these reasons:

- A group numbers its ranks host by host, and PyTorch need not. The order of a sum must be PyTorch's, so the backend passes a `RankOrder`.
- A short all-reduce is a gather and a local sum, and ranks of one host sum in memory that they share. Both were in the group's order.
  They now take the same `RankOrder`, so no threshold of size and no fallback to the agent changes a bit.
- A dispatch's rows came by host. An expert's gradient is a sum over its rows, so their order is part of the result. Under the
  setting they are put in rank order, in the pass that copies them anyway.
- In a short all-reduce, ranks that differ in the setting make the same step, and would get different sums. So the setting is part of the
  label that all ranks must match. Integers have no such label, since any order gives their sum.

A reproducible `combine` is an all-to-all with counts. Neither end needs another step to learn them: a token's rank knows where the token
went, and the routing already tells each rank how many rows come from every other.

## What it costs

`python -m benchmarks.reproducible_sums`, on two racks of two servers at slowdown 1000, with all processes on two cores. Times are medians of five
calls in milliseconds, made in turn without the fixed order and with it. Tokens choose 8 experts, and a rank has 4.

| Call | Size | 4 ranks a server, plain client | 2 ranks a server, PyTorch (`--torch --ranks 2`) |
|---|---|---|---|
| Reduce-scatter | 16 KiB | 40 and 44 | 29 and 31 |
| | 256 KiB | 78 and 125 | 64 and 109 |
| | 1 MiB | 107 and 386 (3.6 times) | 85 and 197 (2.3 times) |
| All-reduce | 16 KiB | 61 and 66 | 40 and 39 |
| | 256 KiB | 126 and 198 | 118 and 132 |
| | 1 MiB | 180 and 459 (2.5 times) | 160 and 265 (1.7 times) |
| `combine` | 16 KiB | 67 and 112 | 42 and 53 |
| | 256 KiB | 242 and 635 | 134 and 291 |
| | 1 MiB | 776 and 2,410 (3.1 times) | 413 and 1,026 (2.5 times) |

Short calls are bound by latency, and cost next to nothing more. For large ones the limit is the bytes on a rack's uplinks. An ordered
reduce-scatter sends one term for each of the rack's ranks, where the usual one sends one sum, so the cost grows with the rack.
16-bit floats pay half as much, since their sums travel in 32 bits and their terms in 16. An ordered reduction also takes scratch memory as large as its input.

## A Job's sums

A `Job` turns the setting on only to compare two tries of a step, so it needs a fixed order but no particular one. It paid the whole cost above.

| Option | Verdict |
|---|---|
| Each host sums its present ranks | No. A spare may be placed differently, and would change the bits |
| A tree of pairs by rank, whose aligned blocks a host sums | Not built. Every path that sums would need the tree, and hosts of six ranks would send two terms |
| **The ranks that shared a host when the launch began sum first, wherever they are now** | Chosen. The `Job` saves that list with its state. With one rank a host, or one host, it is rank order |

It takes two all-to-alls in place of one, so reductions under 512 KiB kept rank order, which [was a bug](bugs/sum-order-depends-on-size.md). `reproducible_sums --job --ranks 4 1MiB`, in one run each:

| Call | In rank order, over the usual sum | By hosts |
|---|---|---|
| Reduce-scatter | 4.2 (324 ms) | 1.7 (130 ms) |
| All-reduce | 2.6 (381 ms) | 1.4 (193 ms) |
| `combine` | 3.1 | 3.2, as it is unchanged |

What remains is that a rack sends a term for each host, where the usual sum sends one. A further level of teams would cut that, for a further step. A `combine` could sum by teams too.
