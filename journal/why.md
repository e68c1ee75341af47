# Explaining a slow step

## The problem

Nothing named a rank that was always late, and the metrics showed its host as the fastest. A trace shows one recent step,
which is seldom the slow one.

## Which step

| Option | Trouble |
|---|---|
| Each host keeps its own slowest step for a trace | The late rank's host sees a short step, so the culprit is the one that drops it |
| Each host keeps its last few hundred steps | At 200 us a step they are gone before anybody asks |
| The root times the slowest step of each second from its votes (chosen) | It knows when hosts called and finished, but not why data was late |

The cause of late data comes from elsewhere: the coordinator's slow links, and each agent's own record of when its loop did not run.
The latter is needed because a paused host keeps all the others waiting until it wakes, so every vote arrives at the same moment.

I first listed only links that were slower than the schedule was planned for. Once a group had been replanned round a slow link, its
steps then "ran as planned" with no link named. The plan's loads now say what share of the planned time a repair would save.

## Whom to blame

With several groups, the rank that called last had often only waited elsewhere: 6 of 9 trials named a victim. A cable at 3% was
reported as a rank that computes for longer, by the same mistake. Only the last option was built; the others failed on paper.

| Option | Trouble |
|---|---|
| The leader matches overlapping steps by their times | It has one step a second from each group. Lateness that builds up over 30 short steps matches none, and clocks differ |
| Agents send each rank's time in calls, by the second | Right for a steady straggler, wrong for one slow step |
| Agents keep every call, and `why` fetches them | A second round of heartbeats, and too many calls to keep |
| A vote says how long the host's first and last ranks spent in other groups since this one's last step (chosen) | Five numbers in each vote, and a log on each agent: 2 us a step, and about 0.5 us for each other step since the group's last |

The root excuses the last rank by what it spent elsewhere beyond the first, and records the step that cost it most. I meant to count
only time beyond the plan, but a schedule that is planned for a slow cable keeps to its plan. I also meant to keep one time of call for
each host, but then a straggler that is not its host's last gets its neighbours' excuse. With the chosen rule, 4 of 4 trials named the slow rank.

## A step that does not end

Votes come only at the end, so heartbeats list the calls that have been open for a second. Each host speaks for itself, rather than the
root for all, so that the leader can tell an absent rank that waits in another group from one that waits nowhere.

## A slow cable under short steps

With two frames a step, the coordinator never rated a cable at 3%, and `why` named no link in 2 of 4 trials. I tried naming the host
that is in every group whose data was late (f7d83e1). It named none in three trials: a vote waits in the same slow queue, so in the second
group the delay was booked as a late call. It was taken out, since only the coordinator's estimate can tell a cable from a host.

Those trials also found that the testbed could jam a link for good as it slowed it, which looked like a frozen host. A lump of segments
that was queued under the old token bucket did not fit the new one. Lumps are now split, and the queue drained, before the rate falls.

## Four answers that misled

A model that knew only the manual ran jobs on five hosts under two leaves, and was misled in four ways.

| `why` said | The cause | Now |
|---|---|---|
| The other leaf's cable is slow | Every frame that crosses one cable crosses the other, so no estimate can tell them apart | The leader names both, wherever a switch has only two cables that running jobs use. The topology alone would miss a job on two of many leaves |
| The network held up a call that gave way to a higher priority | All time beyond the plan counted as slow data | The root adds up the time for which it held the step back. Inferring that from other groups' steps would be a guess, since only each second's slowest is on record |
| A healed link is slow | It showed the last minute's worst step, and the rates that its schedule was planned for | A link has healed if neither the controllers nor the group's latest step rate it slow |
| A frozen host's rank has not called | No report of a call was taken for no call | A host whose heartbeat is a second overdue is called silent |

Only the root's own holds are counted, so a step that gave way on other hosts alone still looks like slow data.
All of these rest on the coordinator's estimates. With links slowed 3,000 times, an uplink at 10% was rated at 25% or 50%, and once as flapping.

## What is kept, and the order of causes

- Late data is put down to the first that applies: an agent that stood still, a slow link, another job, or one host.
- `--step` picks a step. Each group's slowest of every second is kept for ten minutes after the job's last, or until the leader changes.
- In a PyTorch group inside one host, a wait of under 100 ms may be put down to a neighbouring rank.
