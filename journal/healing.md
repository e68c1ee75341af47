# Steps around a slow uplink's healing

## The problem

On 256 real hosts, the worst steps of `uplink-quarter` were not the one in which the uplink slowed, which took 1.09 of its bound. One took 1.26 while it stayed slow, and one took 1.34 just after it had healed.
The simulator showed both at the same slowdown, so I printed the link's estimate, load and queue in each round.

## Two causes

**A slow link was taken for healed.** A frame's delay counts from the quickest that its host has seen to that peer. With one frame a step, that one has also met a queue, so a new quickest frame shows only half of its delay.
At a step's start, when queues are empty, three such frames cleared the link. The remedy is to ask as much of a deep trunk's frames as of a full link's.

**A healed link had a window of one frame.** The plan avoided it, so its window was for a 256th of it, while each host of its rack dealt a sixteenth to it. A few hosts ended a third of a step late.
The remedy is to widen a window with the frames that are dealt to its link. Doing so on every link let a job take 2.23 times its time beside another, where 2.2 is the limit. So it suits only a link whose frames more than double.

| Simulated, slowed 1,000 times | Before | With that remedy alone |
|---|---|---|
| The worst of the third to sixth steps with the uplink slow, on two seeds | 1.09; 1.43 | 1.05; 1.05 |
| The packed step in which a cut uplink heals, with windows widened on every link | 1.40 | 1.16 |

Not calling a link jammed while it delivers 70% of its rate changed nothing beyond chance, in five runs.

## With real bytes

One run each on 256 hosts, with both remedies, and windows widened on every link. Packed steps are over the packed bound.

| Case | Healthy | The fault's step | The next five | Heals, and the next |
|---|---|---|---|---|
| `uplink-quarter` | 1.05 to 1.06 | 1.06 | 1.12, 1.07, 1.27, 1.08, 1.06 | 1.17, 1.09 |
| The same, packed | 1.08 to 1.09 | 1.19 | 1.49, 1.19, 1.12, 1.08, 1.08 | 1.18, 1.17 |
| `uplink-cut`, with only the second remedy, on a machine whose host was busy | 1.08 to 1.17 | 1.03 | 1.07, 1.08, 1.09, 1.06, 1.05 | 1.15, 1.12 |
| `uplink-cut`, packed | 1.06 to 1.08 | 1.18 | 1.10, 1.09, 1.07, 1.07, 1.07 | 1.19, 1.11 |

## What is left

- A fault costs a packed step more than a plain one. Part of that is a fixed loss in a shorter step, and the rest is not diagnosed.
- A slow link's estimate still swings while its queue drains, between 0.10 and 0.69 for a true 0.25. In the plain run it was also taken for whole once more.
- In the packed run, the slow link's healing was not found within two steps.
