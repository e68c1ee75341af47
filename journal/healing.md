# Steps around a slow uplink's healing

## The problem

On 256 real hosts, the worst steps of `uplink-quarter` were not the one in which the uplink slowed, which took 1.09 of its bound. One took 1.26 while it stayed slow, and one took 1.34 just after it had healed.
The simulator showed both at the same slowdown, so I printed the link's estimate, load and queue in each round.

## A slow link that is taken for healed

A frame's delay counts from the quickest that its host has seen to that peer. With one frame a step, that one has also met a queue, so a new quickest frame shows only half of its delay.
I read that from the code. The trace showed quick frames clearing the link at a step's start, when queues are empty. A deep trunk's frames must now be as quick as a full link's.
Simulated on two seeds, the worst of the third to sixth steps with the uplink slow went from 1.09 and 1.43 to 1.05 on both.

## The step in which a cut link heals

Packed and simulated, that step takes either about 1.15 of its bound or 1.4 to 1.5. In the two slow ones that I traced, the healed link was wrongly called jammed, and a few hosts ended long after the rest.
The plan avoids that link, so a host's window on it is one frame. I tried widening a window with the frames that are dealt to its link, and took its first runs for a cure.

| Windows | That step, in each run | Verdict |
|---|---|---|
| As planned | 1.40, 1.15, 1.50 | Kept for now |
| Widened on every link that gains frames | 1.16, 1.14, 1.16 | A job beside another then took 2.23 times as long as alone, where a test allows 2.2 |
| Widened only where a host's frames more than double | 1.41, 1.14 | No clear gain. Commit 84b96775 has it |

With all windows widened, it made no difference to call no link jammed while it delivers 70% of its rate. That rule was not tried alone, and should be.

## With real bytes

One run each on 256 hosts, with the rule for deep trunks, and with windows widened on every link, which was not kept. Packed steps are over the packed bound.

| Case | Healthy | The fault's step | The next five | Heals, and the next |
|---|---|---|---|---|
| `uplink-quarter` | 1.05 to 1.06 | 1.06 | 1.12, 1.07, 1.27, 1.08, 1.06 | 1.17, 1.09 |
| The same, packed | 1.08 to 1.09 | 1.19 | 1.49, 1.19, 1.12, 1.08, 1.08 | 1.18, 1.17 |
| `uplink-cut`, without the rule for deep trunks, on a machine whose host was busy | 1.08 to 1.17 | 1.03 | 1.07, 1.08, 1.09, 1.06, 1.05 | 1.15, 1.12 |
| `uplink-cut`, packed | 1.06 to 1.08 | 1.18 | 1.10, 1.09, 1.07, 1.07, 1.07 | 1.19, 1.11 |

## What is left

- A fault costs a packed step more than a plain one. Part of that is a fixed loss in a shorter step, and the rest is not diagnosed.
- A slow link's estimate still swings while its queue drains, between 0.10 and 0.69 for a true 0.25. In the plain run it was also taken for whole once more.
- In the packed run, the slow link's healing was not found within two steps.

## One direction rated too low

That change moved `test_a_recovered_link_is_used_again` onto a course on which a link at 0.25 was first rated 0.175, while its other direction was right. It then got too few frames to be measured again for 5 s,
and the controllers were told twice. We moved the faults by some tens of milliseconds to get other courses.

| Rule | Courses on which a direction is told twice | Outcome |
|---|---|---|
| None | 4 of 14. In two, the first estimate was a quarter too low | |
| Tell the steadier direction's estimate for both | 3 of those 14 | Lost, and not committed: an estimate that gets no evidence is the steadiest |
| Try the lower direction once at the other's rate, when its queue has gone | 3 of those 14, and 9 of 28 | Lost, in 780d8f77: the controllers heard later, which failed a test of priorities |
| When one direction is measured higher, raise the other with it if they were alike | 4 of those 14, and 9 of 28. In most, one direction was told too high | Kept |
| That, and tell the lower estimate for both if it is over 0.6 of the higher, where 0.8 was needed | 2 of those 14, and 5 of 28 | Kept. A minor cable that really is so uneven is planned at its lower rate |

So the test passes on its own course, and still fails on about one in six of the others. Each costs one more solve. The last steps took 1.04 on those courses too.

## With priorities, on two leaves (open)

On a testbed of four hosts, an uplink at 10% was still rated so a minute after it had healed, in 3 of 5 runs. Steps took 690 ms in place of 505.
I guessed that the 4% of room which an outranked call leaves takes up most of a probe, and removed that room while a slow link is probed. One of three runs
still stayed at 11%, so the guess was wrong, and those three lines were not committed. In that run only the direction towards the leaf was rated slow. The simulator heals.
