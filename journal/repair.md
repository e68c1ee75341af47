# Repair: blame, trial, then measurement

## The problem

Nobody announces a bad link. A sender crosses a given far link about twice a step, so it cannot find
one alone. And on a machine that is short of cores, everything is late at times.

## Options for finding the rate

| option | verdict |
|---|---|
| bytes acknowledged across the link while it is backlogged | needs every host's log on one clock, and never sees a recovery |
| slope of the queueing delay | the same, and fails for a cut link |
| raise the belief and see whether frames are late | flaps by design |
| a train of packets, timed by the receiving kernel | one mechanism for slow, dead and recovered; chosen |

Late frames only say where to look. Each names the cables on its path that no later, punctual frame
has cleared, and the root picks the few that explain most of them.

## What failed

Each row is a design that ran, with 64 hosts on real sockets unless it says simulated.

| design | what happened | change |
|---|---|---|
| shun a blamed cable at once (1c1f26a) | a cut uplink's frames queued on its neighbours, which were shunned in turn: 2.3 times the bound | more patience while shedding, and the timetable steps back for the resent bytes: 1.13 |
| move whole chunks to random routes | simulated, 32 hosts: the next step took 1.63 | move frames, each to the path that this sender has added least to: 1.10 |
| shun on lateness alone | a healthy bridged cluster on a busy machine: up to 5.3 | a trial first: a probe that gets across acquits. Healthy steps 1.05; a real fault is left 0.2 s later |
| probe while the next step starts | healthy links read 0.38 to 0.86 and were planned for | hold the commit until suspects are measured; only a quiet reading changes a belief |
| the mean gap, capped at 1.5 medians | any stall read as two thirds of the rate | the median gap |
| plan a slow link full | its probes and frames overflowed it, and it was shunned again | plan 3.5% of the nominal rate less |

We guessed that a false suspicion would cost one link's share for one step. It cost up to five times
the step, because moved frames look like faults elsewhere.

## A late probe is no proof

Until 86e0dee a cable was shunned unless its probe came back in time. But the probe waits in the queue
that made the frames late, and needs four processes to run. So full cables and the ports of stalled
hosts were convicted, and a healthy bridged step took 3.4 times the bound.

The first option above was rejected too soon. Rates need no common clock: the root names the cable, and
each sender says how many bytes across it were acknowledged in the last moment, and how many are
overdue. A full cable delivers its planned rate however long its queue is.

The table is the simulated bridged cluster of 32 hosts, four steps. Every host stalls for a fifth of
the time, 40 ms on average. With no repair at all the steps take 1.77, 1.41, 1.34 and 1.33.

| rule | ratios | shunned |
|---|---|---|
| a late probe convicts (86e0dee) | 6.13, 3.16, 1.75, 1.70 | 17 |
| deliveries, each direction alone | 2.02, 1.44, 1.71, 1.71 | 15 |
| both directions together; punctual frames acquit; a few overdue frames prove nothing | 1.77, 1.41, 1.34, 1.62 | 4 |
| and a stall excuses its host's ports; a mild shortfall must last longer (31fc5dc) | 1.91, 1.53, 1.39, 1.30 | 1 |

The last row has the stand-in's 9 MB queues, and the others 1 MB. Three other seeds shunned 2 to 6 times
and stayed under 1.86.

What made the remaining false alarms dear was silent loss. A relay reset its lanes when its port was
shunned, and a few frames then waited seconds for a timeout (4.8 times the bound). It now drops only
what it still holds, and tells the senders. And relayed frames took another path after two late times,
which turned one stall into a flood. They now wait as long as direct ones, after one copy on the same path.

## A slow host that relays

We had put its 2.3 times the bound down to not knowing its rate. The cause was its queues. By the time of
the verdict it had forwarded seconds' worth of frames into ports at a tenth of their rate. Nothing can
take those back, their senders had sent them again anyway, and its own frames waited behind them.

| design | simulated hit step |
|---|---|
| wait for the root's verdict (86e0dee) | 1.85, and 2.42 for an old host |
| stop relaying when one's own frames lag, and narrow that port | 1.58 and 2.13: frames all moved to the port that was judged last |
| narrow all ports, and spread own frames over them, through a relay if need be | 1.76 and 2.17: the pace followed each estimate, and overshot to 5.5 s |
| the pace ignores estimates (a1e9d8a) | 1.45 and 1.07 |
| refuse the frames that still arrive after the verdict (31fc5dc) | 1.10 and 0.97 |

Not built: a window on each port, clocked by acknowledgements from the next hop. It would bound the
queue with no alarm at all, but costs a message for each hop, and starves a healthy port whose
acknowledgements are slow.

## What is still weak

- A slow relay that is also short of processor notices late, and what it has queued by then must drain.
  On an overloaded machine that step took up to 5.3 times the bound, and probes that were stuck in
  the same queues had its links believed dead for a while.
- One train cannot fill a link that is faster than a port, so an uplink that slows but stays faster
  than the ports is never believed slow.
- Among other jobs the links are never quiet, so only a link below 30% is believed.
- A slow host inside an all-gather or reduce-scatter tree is planned around at the next version, not
  inside the step.
