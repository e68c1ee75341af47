# A training job's mix

## The problem

Skewed expert groups beside strided reduce-scatters took 1.75 to 2.2 times the bound at real speed, where the experts alone took 1.10. The guess was that each step held all bytes in flight
against its own window. It was wrong. Logs of every frame showed that a group's popular host had full ports for half of the step, and then waited for one or two senders that trickled at a tenth of a port.

Figures are medians of 4 or 5 simulated steps with one seed, on 64 hosts in two sites 1 ms apart, with a bound of about 42 ms. Differences under 0.05 are chance.

## Stragglers

| Each change, in order | |
|---|---|
| Before | 2.18 |
| Small steps that crowd a link count as large ([below](#two-sites-on-slow-links)); three steps | 1.86 |
| A host's noise comes only from lengths of path that are in use. One that had ended in a draining queue had left it at 3 µs for a true 50 | 1.68 |
| A window grows with its pace, since it held a straggler to 1.2 times its share of an idle link; and a drain counts only one group's part of all waiting frames | 1.32 |

The last two were measured apart only roughly: 1.38 with the first alone, and 1.67 with the second.

**Windows that grow at once overflow a link that all still use.** The first steps of 8 hosts went from 1.04-1.15 to 1.06-1.9 on 14 seeds. So a window gains one share for each 32 round trips with no loss:
1.04-1.09 there, and 1.36 here. With 12 they were 1.06-1.40 and 1.32.

**A pace stayed at its least for 100 ms after one loss,** since late threads pass for a queue. It now rises once frames wait and 32 round trips have passed with no loss.
Three other shapes went from 1.39, 1.27 and 1.39 to 1.17, 1.24 and 1.33.

## Healthy ports rated slow

Up to 87 of 1,024 were, at 50 to 90%. At each false fall, some frames had met no queue, and nearly every port had delivered 83 to 96% of its pace: senders had held the rest back.
At true falls, every frame waited. So a shallow port with such gaps now falls only below 80% of its pace. On 64 hosts, the links reported slow went from 42 to 4, and on 32 from 32 to 11. A limit of 60% left 10.

## The plan

The bound lets a popular weak host receive its shard ready summed. The plan sent it all seven terms, since with even counts its way in is no fuller than its way out.
The joint planner now relieves hosts as if each received 30% more tokens. For 512 hosts, the tightest cut of such a step fell from 94 ms to 81. Simulated on 64, steps went from 1.27 to 1.24.

It also sent every term across the fibres, which had room on paper. On 256 hosts one step then lost 450,000 packets there, and resent 66,000 frames. With sums inside each site, it resent 40.
The times of that one run did not improve (1.26, 1.13 against 1.18, 1.30), as ports were still rated slow. A job with few groups is not planned jointly, and has neither change.

## Two sites on slow links

`small-sites` has 32 hosts at a slowdown of 1,000. A step is 1.2 s, a round trip between the sites 0.1 s, and a fibre's queue 0.14 s. The coordinator gets four rounds a step.
The first hop, the last flight and the commit put the floor at about 1.16 where the fibres bind.

| Found in traces | Change | Simulated |
|---|---|---|
| Eight reduce-scatters fill the fibres together, but each was *small*, and got a share by its own busiest link. Speeds were 0.48 to 0.92, and the slowest ended the step | A step's size is its time beside its job's others | Healthy: 1.30 (worst 1.62) to 1.25 (1.35) |
| One that shares a popular port ended with the experts, and its commit came on top | A shorter peer may end up to a quarter sooner | Healthy: 1.29 to 1.23 in one pair of runs, and no gain in another |
| Frames waited a round trip for a ping. The fibres idled, and the burst then kept their queues nearly full | A far path's frames do not wait | With faults: 1.37 (2.52) to 1.28 (1.85) |
| All fans left the fuller fibre together | A far strand is jammed only after one more round trip | 1.26 (1.78) |
| A host that gave up on the coordinator left its groups unpaced for 10 s | It tries again after 1 s, once | 1.40 to 1.37 |

The steps in which a fibre is cut or heals, and the two after a flap, still take 1.3 to 1.8. The estimate of the bundle lags by a step, and queues overflow meanwhile.

## Results

Single runs on 46cb6bd6.

| Case | Median | Worst |
|---|---|---|
| `sites-training`, 512 hosts, simulated with trains of 10 packets; three steps after a first of 1.19 | 1.15 | 1.23 |
| `small-sites`, simulated | 1.28 | 2.06 |
| `small-sites` with real bytes, on six cores of which 4.8 were busy, and which simulations shared for part of the run | **1.63** | **4.45** |

**So real bytes have not shown the gain on `small-sites`.** Earlier runs on eight cores took 1.54 and 1.62, and it has not been run on idle ones since.
In `sites-training`, 51 healthy links were still reported slow by the last step.

## What lost

None of these few lines was committed.

| Tried | Result |
|---|---|
| Each step has its own bytes in flight; or windows are summed | 1.32 and 1.32, against 1.29 |
| A window that grows by a part of each prompt frame | 1.47 to 1.60 |
| The first round ends once nine tenths have reported | No gain |
| A late host's load in the last step stands in for its report | No gain, and it failed two tests of pauses |
| Tighter windows for trees on shared links; a slow link keeps its planned share | Medians within chance |
| A bundle's two directions fall together; it keeps one cable's rate | 1.53; 1.39, against 1.42 |
| Sheaves for the fibres of `small-sites` | 1.39 against 1.42, with twice the losses |
| No races of late frames on far paths; a lower gain | 1.38; 1.28, against 1.28 |
