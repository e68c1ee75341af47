# Small calls after a pause

## The problem

On 8 unshaped hosts, an all-to-all of 4 KiB to 16 MiB should be no slower than Gloo's. **It still takes 1.1 to 1.8 times as long.** A rank's part of a PyTorch call also seemed to have grown from 110 us to 154.

## Measuring

One core of the virtual machine changes its speed by 1.6 times from one second to the next. The same code of 0.4.0 gave 108 us in one run of `client_cost` and 162 in another, and this round's gave 102 and 171.
So runs in turn cannot show a change of under a half. The figures for two hosts below come from several testbeds that were up at once on three cores, and took turns call by call, 6 ms apart.
Two copies of the same code then differ by up to 5%.

## Where the time goes

A PyTorch call of 4 KiB on two hosts took 1,650 us, where Gloo's took about 720:

| Part | us |
|---|---|
| The rank, until it sends its packet | 440 |
| The agent wakes | 110 |
| It starts the step, moves the frames, and keeps its books | 400 |
| It tells its rank and votes, and the other's vote comes | 280 |
| It commits | 190 |
| The rank wakes and returns | 230 |

The packet and the table were already kept between calls, and building and sealing the vote takes about 50 us. The rest is some 250 functions of a few microseconds each, which run with cold caches.

## What was tried

| Change | Gain | Outcome |
|---|---|---|
| The flight recorder describes a call after it has started, and other short cuts in the rank (d30de35c). The root tells its ranks before it records a commit (a94aca02) | 1,850 to 1,720 us in PyTorch, of which 60 is the rank's processor time | Kept |
| A brief step skips books that only long ones need (a97bce62) | About 40 us. A plain call had become 7 to 14% slower than in 0.4.0, and is now 3 to 6% slower | Kept |
| Huge pages for Python's heap | None in three pairs of runs | Not kept |
| Sending the packet before the call is in the ledger | About 350 us, by the trace | Not built: after Ctrl-C, the peers could return from a step that this rank has no record of |
| A second path for blocking PyTorch calls, with no `Work` | A fifth of the rank's part, by the trace | Not built: it repeats the rules for order and failure |

These switches (67a3fb1f, since removed) ran on 8 hosts and 32 idle cores. Each figure is the median of one run of 120 calls, in ms.

| Switch | PyTorch, 4 KiB | Plain arrays, 4 KiB | 1 MiB |
|---|---|---|---|
| None | 2.24, 2.42, 2.26 | 2.22, 2.26 | 4.11, 4.09 |
| A PyTorch call first wakes its agent with one byte | 2.27, 2.06 | | |
| The rank spins for 5 ms, even on a shared core | 2.22, 2.24 | 1.98 | 4.32 |
| The agent never spins | | 2.65 | 4.54 |
| The pump's threads from 1 MiB | | 2.20 | 4.04 |
| No pace up to 2 MiB on a link | | 2.34 | 4.15 |
| Gloo, for comparison | 1.57 | | 2.28 |

Waking the agent gained 6 and 9% over the run before it, which is near the noise, and costs a message in each call. Nothing here comes near Gloo.
That would take a repeated step that runs in C from the rank's packet to the vote.
