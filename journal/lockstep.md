# One window for a rack's senders

Figures are times over the bound. They are simulated, with one or two seeds, unless they say otherwise, and differences of under 0.03 are noise.
[datagrams.md](datagrams.md) has the transport that this changes. Commit 87deccdb has a switch for each variant.

## The problem

On 256 slowed hosts with a slow uplink, real steps took 1.33 times the bound and up to 2.32, where TCP had taken 1.21 and 1.30. A trace of one rack's sixteen queues showed four causes.

1. **Nothing braked.** The slow rack is a sixteenth of each sender's window, so its inbound queues rose through the step until they were full.
2. **Scouts then came back too late.** They left 0.9 *mean* round trips ahead, and that mean is of idle racks.
3. **A scout spoke for one of a frame's four ways.** The other three stayed on the slow link.
4. **Memory replayed swings.** A pair has its one frame at the same moment of each step. Ways that had moved for a passing queue made the opposite queue in the next step.
   So even healthy steps went from 1.11 at first to 1.24.

## The design

| Question | Choice | Why not the other |
|---|---|---|
| What brakes? | Replies tell how far the heads that reach their host have got. A frame may lead those by a target of queue (`lockstep.c`) | A host samples the rack every 0.2 s, so a window or a pause of its own would be a random walk. That was reckoned, and not built |
| How does a sparse pair choose? | Between two scouted ways, by chance, with odds that follow their queues. Under half of the time one is its last way | With full memory, the steps after a healing took 1.18 in a model of one rack. With none they took 1.10 |
| Which pairs are sparse? | Those whose frames are further apart than one and a half full queues | Scouts ahead of all frames took 12 hosts from 1.15 to 1.5. With none, 64 hosts took 1.27 and not 1.15 |
| How is a healing seen? | A channel keeps one lost way and probes it. Its answer has all ways to that rack drawn anew | Moving more readily left the healed step at 1.45 to 1.5 |
| How many scouts may go? | Each host has a budget, which time, answered bytes and useful echoes refill | Without one, 1,024 real agents that were only late drowned in scouts |

Lockstep and the new choice apply only where queues can be measured, which is below about 10 Gb/s. Faster links keep the old rules.

## What each change gained

*256* and *64* are slowed hosts with an uplink at a quarter. *Pods* and *sites* are short forms of `small-pods` and `small-sites`.

| Change | Case | Before | After |
|---|---|---|---|
| Lockstep alone | 128 hosts, summed | 1.49 | 1.40 |
| Lockstep alone | 12 hosts, summed | 1.24 | 1.20 |
| With scouts that are in time, and whole frames on their ways | 256, the two struck steps | 1.46, 1.53 | 1.26, 1.17 |
| With little memory of ways | 256, struck, struck and healed | 1.26, 1.17, 1.20 | 1.17, 1.18, 1.14 |
| Receivers also tell the pace of the heads | 12 hosts, summed and worst | 1.21, 1.68 | 1.15, 1.40 |
| A scout beside any unit, however long its way has rested | pods with a slow uplink, summed | 1.28 | 1.22 |
| A late outlier adds little to a rack's patience | the same | 1.27 | 1.20 |
| Probes of a dead way | pods, the step in which a spine is back | 1.50 | 1.28 |
| A sum's overdue pieces go again at once | sites with a cut fibre, summed | 1.53 | 1.46 |
| A lagging host's target stays within the queue's size | the same, alone; and with the last | 1.53 | 1.43; 1.38 |
| The budget of scouts | 48 very slow hosts with a dead spine, summed | 2.5 | 2.15 |
| A frame may also lead by other groups' targets | the first share of a job of weight 3 (ideal 0.75) | 0.585 | 0.64 |

## Real bytes

Each is one run of commit 87deccdb on a quiet machine of 32 cores, as first step, median and worst. That commit has the table's first seven changes. All bytes were exact.
The constants were chosen on simulated forms of the first three cases.

| Case | Before | With lockstep | Target |
|---|---|---|---|
| `ecmp-degraded-256`, 10 steps | 1.27, 1.33, 2.32 | 1.18, 1.16, 1.23 | 1.10, first 1.25 |
| `small-pods` | 1.17, 1.21, 1.87 | 1.13, 1.13, 1.55 | 1.09, worst 1.3 |
| `small-sites` | 4.12, 1.39, 2.27 | 2.15, 1.39, 1.85 | 1.2, worst 1.45 |
| 48 hosts while a spine is dead, of their healthy goodput | 60% to 73% | 90%, against only six healthy steps | 80% |

The 256 hosts dropped 6 packets a step, and not 4,100, and an agent held 109 MB, not 155. The worst step of `small-pods` is the one in which a spine heals, which led to the probes.

The finished design then ran once after 0.6.0 on each of two cases, with 8 steps and no time to learn routes. No constant was chosen on the cut uplink.

| 256 hosts | 0.6.0 | Commit fded58a1 |
|---|---|---|
| An uplink falls to a quarter | 3.05, 1.63, 5.12, but others took much of the machine. Its published figures are 2.08, 1.21, 1.30 | 1.13, 1.14, 1.22 |
| An uplink is cut | 1.85, 1.15, 1.22 | 1.12, 1.12, 1.16 |

## Wrong guesses

- **Stronger steering would balance better.** Three scouts a frame, or a race between two, swung further: 1.15 to 1.21 in the model, against 1.08 with two and weak odds. Fresher echoes, by a way back with no queue, did not help either.
- **Knowledge of ways should be kept across steps.** It was the cause of the swings.
- **A receiver's pace could be trusted for long.** A word that was 0.6 s old, of a slow pace, slowed the senders and so made itself true: one step took 1.89. A slow pace now adds at most one target.
- **The rule that favours lagging hosts was now needless.** Without it, a step under a dead spine took 2.58.
- **A step could open with its whole window,** since lockstep holds it back. A job of weight 3 then got 0.70 to 0.79, but settled steps on 12 hosts passed 1.3 again. Commit d89c08d3 has it.
- **Turning wary sooner** gained 0.1 on sites and lost 0.04 on healthy pods. It would also send more scouts to hosts that are only late, so it was left.

## Left to try

- **Frames of one datagram** on very slow links gained 0.03 on pods, and lost 0.13 on 256 hosts.
- **A link's rate from the spacing of a burst's packets.** Unlike a queue it does not pass, so it could be remembered without swings.
- **The first step of sums on long links** takes 2 to 3 times the bound. It took 1.5 to 2.1 before sums' overdue pieces went again at once. It runs on a fallback, with a patience that has not yet learned the queues.
- **A share beside TCP** is still about 0.3. An even share needs a rule that tells a foreign queue from the job's own.
- **Two sites 20 ms apart** take 1.70: 0.16 each for the go-ahead and the commit, 0.16 for one round of resends at the end, and 0.15 for a pace and a window that are too low.
- **Where switches ignore ports,** the shares of neighbours swing from step to step beside a slow uplink. Half the gain, or four times the memory, did not calm them.
- **Ratings within a bundle** are noisy: on some seeds a slow link was cleared early or late, or never told from its sibling.

## Short steps afterwards

Simulated with `--connect` and free processors, on seeds 2 and 3, once this and the other changes beside it had been made:

| Case | Summed | Worst | Summed before |
|---|---|---|---|
| `rails-3ms` | 1.50, 1.32 | 2.28, 1.42 | 1.50, 1.38 |
| `dual-3ms` | **1.26, 1.29** | **1.96, 2.13** | 1.10, 1.12 |
| `pods-40ms` | 1.09, 1.09 | 1.31, 1.30 | 1.07, 1.08 |

Most of the loss on `dual-3ms` comes from larger frames: with frames of 60 KiB its median on seed 2 is 1.12, and not 1.23. Those frames were kept for what they gain [once processor time is charged](paced-leases.md).
