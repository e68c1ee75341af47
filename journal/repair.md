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
the step, because moved frames look like faults elsewhere. So the root also lengthens its trials each
time that a shunned link proves healthy.

## What is still weak

- A slow host that is both a relay and a sender. Its own frames have no better path and its rate is
  unknown until the step ends. Trying its other ports as soon as one is shunned, and holding at most
  256 KiB in flight on each, took the simulated step from 4.2 to 1.6.
- One train cannot fill a link that is faster than a port, so an uplink that slows but stays faster
  than the ports is never believed slow.
- Among other jobs the links are never quiet, so only a link below 30% is believed.
- A slow host inside an all-gather or reduce-scatter tree is planned around at the next version, not
  inside the step.
