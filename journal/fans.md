# Sending over ECMP with no route known

[Steering](steering.md) needs n x n traced ports for each of n paths: 27 minutes for 256 hosts on three tiers, and hours for 1,024. So a large job is
blind all its life, and paid for the probes all the same. The simulator hid this, since it knew every route's port. Once it knew none, 128 hosts took 1.18 times
the bound, and dialled 6,000 connections in every step.

Unless stated, figures are simulated, with one seed, and are the median (worst) step over the bound, after a first step. An uplink falls to 25% in step 3.
*Deep* cases run at slowdown 1,000, with about 400 frames a link in a step. *Real* ones run at real speed. Differences under 0.03 in a median, or 0.2 in a worst step, are within chance.

## The designs

All keep a *fan* of standing connections between two ports, in the pump. They differ in which connection gets a frame. On 32 deep hosts:

| A frame takes | Steps | Dials a step | Commit |
|---|---|---|---|
| Its lane, which races new handshakes when late: the old design | 1.125 (1.28) | 716 | 47becce |
| Its traced route, known beforehand | 1.060 (1.14) | 1 | 47becce |
| The first to answer a ping, while it waits inside its windows | 1.255 (1.34) | 130 | 6497d149 |
| The last such winner, with no wait | 1.454 (1.66) | 154 | 6497d149 |
| Turns by weights, from frames' own delays | 1.414 (2.02) | 198 | 6497d149 |
| The same one, until it leaves by chance, as the cube of its delay | 1.142 (1.28) | 98 | 6497d149 |
| Weights, moved by each difference of delay over its age; no pings | 1.250 (1.63) | 84 | ff90b8a0 |
| The same, with pings a round trip ahead | 1.146 (1.30) | 102 | ff90b8a0 |
| The same, but it waits for the ping, outside its windows | 1.141 (1.25) | 74 | 12368e8c |

The last three rows had a fault that I found only later. Fans took their phases from the pump's hash, which the simulator stubs out, so all moved
their frames at once. With that mended, on 64 deep hosts, until the link heals:

| Rule, in e4e54a5e | Healthy | Steps |
|---|---|---|
| The old design | 1.08 | 1.14 (1.24) |
| Waiting for pings, with no band | 1.12 | 1.125 (1.35) |
| Only a slow rule, which divides differences by a step's time | 1.20, falling to 1.10 in six steps | |
| Both, with a band of five frames, and no frame waits | 1.10 | 1.140 (1.67) |
| **Both, with that band, and pings half a round trip ahead** | 1.12 | 1.119 (1.26) |

The four new rows also had four times the coordinator's margin for a bundle's first fall.

Wrong guesses:

- **That the quicker of two connections would do,** as it does for servers' queues. The news is as old as the queue is long, and the queue sums up errors. It rang between 0 and 32 frames.
- **That delays could match known routes on deep links.** A known route keeps each queue within two frames. With news that is 15 frames old, queues wander by ten, and a step
  ends with the longest of dozens. Every rule stopped near 1.11 when healthy. At real speed a step has thousands of frames a link, and the same wander costs nothing.
- **That real speed would be the hard case.** It needs no pings, except for one sweep after a connection has died.

A dead connection is dialled again from the same source port. With fresh ports, all would in time settle on living links, and none would notice a link's return.

## Old and new

| Case | Old | Fans | Routes known |
|---|---|---|---|
| 32 real hosts, two tiers | 1.099 (1.16) | 1.030 (1.12) | 1.035 (1.13) |
| 64 real hosts, three worn tiers; a spine dies and returns | 1.213 (1.49) | 1.090 (1.21, but for the commit below) | 1.044 (1.33) |
| A training job on 64 deep hosts, with a slow uplink | 1.323 (1.40), 5,912 dials a step | 1.181 (1.26), 93 | 1.143 (1.24) |
| 128 deep hosts | 1.179 (1.31), 6,046 dials a step | 1.14 to 1.18 (1.45), 800 to 1,200 | 1.067 (1.25) |

On deep links the step in which a link slows is no better than before, and at times worse. The coordinator then rates the bundle too low, as at 65% for a true 81%, and
takes several steps to recover.

**The commit.** In the step in which the spine died, all data had come at 1.02 times the bound, but the step took 3.3. The root answered a member's repeated question by
the one way that the spine had taken. It now adds three other hashes for two seconds after any loss, and the step takes 1.11 and 1.10 on two seeds.

## As shipped

At a8f8e474, simulated. Each run but the last two has three healthy steps before its fault.

| Case | First step | Later steps | Dials: first step, median later |
|---|---|---|---|
| 128 deep hosts, an uplink at 25%; two seeds | 1.23; 1.25 | 1.14 (1.47); 1.13 (1.33) | 29,000, 750 |
| 256 deep hosts, the same | 1.25 | 1.19 (1.38) | 94,000, 2,800 |
| 256 deep hosts, a cut uplink | 1.25 | 1.135 (1.22) | 94,000, 4,700 |
| 64 real hosts on three tiers; a spine dies and returns | 2.70 | 1.10 (1.21) | 32,000, 1,200 |
| `training-ecmp-degraded` | 1.37 | 1.12 (1.16) | 10,000, 200 |
| `pods-training` with two racks a pod: 256 real hosts of 512 | 6.17 | 1.21 (1.26) | 42,000, 280 |

In the last, the coordinator rated some 1,800 healthy links slow, and did not recover. `pods-1024` did not finish its first step in 18 minutes and 24 GB, nor the whole
`pods-training` in 9 minutes and 31 GB. I did not find out whether those steps were stuck or only slow to simulate.

On real sockets: 32 hosts on four spines, slowdown 1,300, with an uplink at 25% from step 3 of 9. The runs alternated on two cores that were nearly full, so they are noisy.

| | Three runs | An agent's Python, ms/s | Its pump, ms/s |
|---|---|---|---|
| 0.4.0, which is tracing meanwhile | 1.38 (1.89), 1.32 (1.56), 1.38 (1.59) | 26, 26, 28 | 7, 9, 10 |
| Fans | 1.24 (1.63), 1.18 (1.40), 1.23 (1.53) | 18, 27, 19 | 14, 13, 13 |

So pings cost the pump about half as much again on deep links. On 16 deep hosts with a slow uplink, about one settled step in six still takes 1.8. Resends
that `repair` makes to leave a slow bundle seem to be a part of that.

## Where probes still pay

Tracing gains about 5% on deep links, names single links, and is the only way to keep off a drained one. So it stays for clusters that finish in a minute
or two, and for links that must be spared. Others trace one peer a port. At four probes a second, that sample met one spine's limit where ports were ignored, and the
silences hid the cause. It now sends one.

Not built: tracing only the scarce hops, and only forwards. It should take 10 to 20 s on two tiers, and is the likeliest way to 1.07 on deep links. It does nothing for three
tiers, and it needs a coordinator that knows some bundles' links and not others'.

## Where ports are ignored

Fans are of no use there, and their waits hid lateness from the rule that [sends by a neighbour](real-switches.md#where-ports-are-ignored), so they are turned off. That rule now
shares a path's frames by weights too. Means of twelve seeds, on twelve hosts:

| A late path | Healthy | A slow uplink |
|---|---|---|
| Moves whole | 1.28 | 1.57 |
| Shares, with a gain of 4 | 1.39 | 1.34 |
| With 1.5 | 1.18 | 1.36 |
| **With 0.8** | 1.16 | 1.28 |

Two of the twelve hashes are so even that a blind sender with no latency and no commit is still 1 to 3% sooner. An idle address looks quick, and so does a dead one: beside a
cut, steps took four times as long until an address that was very late stayed so until it answered.
