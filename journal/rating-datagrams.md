# Rating the links that datagrams cross

## The problem

With datagrams, ways and windows meet a slow link within round trips. The coordinator's rules for connections took overdue frames for slow links, and only slowed such steps.
But `status`, `why` and the planner must still learn which link is slow, and no sender knows which uplink a datagram took.

## The design

A host reports up to 128 units, drawn at random: ones that arrived, ones that were lost, and scouts. Each has its path, its queue over the window's target, and the rate for which it stands.
That rate counts only the time in which its group had units under way, so it needs no common clock and works for steps of 3 ms.

**A link that holds up most of its units, and carries far less than a full link does, is slow, and its rate is what it carries.** Three samples in a row must agree.
The links of one bundle are told apart by traced units: scouts show which of them live and queue, and the data's shares show what each has left.

A lone job's pace does not use the ratings. So a wrong one costs a misleading line and a solve, and not a slow step.

This replaced the estimates of bundles: their queues, silences, holes and floors of rate, the switch between two views, and senders' tests of dead links.

## What failed

All on 16 simulated hosts, in four racks with two planes of two spines.

| Try | What happened |
|---|---|
| Slow below 85% of the file's rate | A sound bundle with a queue carries 60 to 80%, since windows swing and steps end. Healthy runs told of 7 changes in 14 steps. The measure is now what the fullest link of the same sample carries |
| Two samples in a row | A step's first burst filled both |
| One threshold for all collectives | A reduce-scatter got three sound links rated 0.3 to 0.5. Units now say whether they are an all-to-all's |
| The mean queue alone | A few stalled units got a sound port rated 0.1. Now most of its units must wait |
| Naming a lossy uplink by traced losses alone | A dead link's losses also fall on every link to the same spine. And the first bursts of short steps got sound uplinks named. A cable must now have most of the fabric's losses |
| One queue of 16 units that wait for traces | Scouts always miss the cache, and starved the data, whose shares were then seconds old. Each kind now has its own |
| Taking the most that any link carried for the fabric's speed | A brief step's bytes over its own short time raised paces 8 to 25 times on real processes. Brief steps now share the longest clock, and paces rise by 15% a sample, while no link has a queue |
| Pacing a bundle to its lowest ceiling | Datagrams keep off such a link, and steps took 4.7 s for 0.97. The limit now goes once traces show that |

Exact counts for each link were not tried: at 2,048 hosts a report would have 4,096 rows.

## Results

| Fault | Named | Rated |
|---|---|---|
| A port is cut | In the struck step, or the next | 0 |
| A port at 25% | Within two steps, in one direction first | 0.17 to 0.41 |
| A host that sends at 10% | In the struck step | 0.07 to 0.18; at real speed 0.13 to 0.36. The way in is at times named too |
| An uplink is cut | In 1 to 2 s; at real speed with idle gaps, its bundle in 1 s and the link in 5 | 0 |
| An uplink at 25% | In 1 to 5 s, at times its bundle first | 0.12 to 0.49 |
| An uplink loses 2% | In 2 to 7 s | 0.6 to 2.4% |
| A leaf or a spine dies | In the struck step, or the next | All its links 0, and cleared within 0.3 s of its return |

Among jobs, a pace divides a link only if every job can keep it. A timetable had run ahead of its window while its job was alone, and that backlog ignored a slower pace:
a newcomer of weight 3 took 1.9 times its time alone, where 1.33 is ideal. A step that is slowed now drops its backlog. The newcomer takes 1.35 on other hosts, and 1.5 to 1.57 on the same ones.
On static routes the second is 1.42 to 1.49.

## Left to try

- Set the 92% that jobs divide by the queues that samples show. Small slowed fabrics reach only about 85%, and a job that shares no link loses 8% for nothing.
- Pool a host's ports, and a rack's planes, in the loads. A plan for wrong ratings would then not bear on the pace at all.
- Give connections the same sample and rule, and delete `links.py`. It needs windows that need no estimate.
