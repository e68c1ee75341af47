# Time limits and work budgets

Times are single runs on a shared 32-core machine.

## The limit was only a time to stop searching

`plan --time-limit 2` took 12.5 s on 2,048 worn hosts. A profile of the hurried plan has no hot spot: 4.2
million pairs each need a path (2.0 s), an epoch (2.9), times (1.5) and a check (1.5), after 1.0 s for the
route table. Every limit that cut the search was overrun by what was left of that.

| Option | Result | Verdict |
|---|---|---|
| Epochs from a formula, as in pairwise rounds | not built: a port would get 15 +- 3 sends an epoch, so some would pass the 16 routes | no |
| A compiled copy of ragged rows | 0.8 s before and after, with its compiling; the time is in page faults | removed before it was committed |
| Fail when the limit cannot be met | a caller with a deadline wants a schedule more than an error | no |
| Reserve the unavoidable time, by the number of pairs | limits of 15 and 20 s took 13.2 and 18.9 s, and finished 3.0% and 2.7% behind the full plan | chosen |

The flow would use all the time to spare and leave the paths none, so each of the two gets half of what
is left. The floor stays: going below it needs a schedule that does not list every pair.

A hurried plan also reported a useless gap. On a worn 12 x 12 torus its bound was 19% of the true one,
because the links that an unpriced flow fills are a few worn cables, which form no cut. With the loads
themselves as prices it is 60%. Equal prices on all links added one point more, and were left out.

## The work budget starved large fabrics

An all-to-all on 4,096 hosts took 188 s and reached 1.033. I expected the packing to be at fault. It was
the flow: its budget counted every arc for every target, and the arcs between switches grow with the square
of the switches. But with no relays a search meets only those that end at its target's own switches.
The flow was stopped after 18 steps of the 139 that it needs.
Counting the ports instead gave 1.0018, in 87 and 103 s in two runs.

## Textbook shapes on large clusters

All-gather on 640 worn hosts, in microseconds. A dash is a shape that its depth or load rules out.

| Bytes a rank | Flood | Direct | Halving | Searched trees (17-25 s) | One envoy a switch |
|---|---|---|---|---|---|
| 16 | 52.2 | 50.6 | - | 30.7 | 61.0 |
| 64 | 71.9 | - | 99.1 | 79.9 | 112.1 |
| 1,024 | 873 | - | 1,058 | 1,035 | |

Doubling and halving are now tried up to 2,048 hosts, since ruling them out is cheap. Searched trees
would win in a narrow band of sizes, but cost too much above 520 hosts; that gap is open.
