# The step after a cut, on 256 hashed hosts

## The problem

With real bytes, the step after the cut in `ecmp-cut-256` took 1.38 and 1.95 times the bound, where 0.4.0 took 1.31 and 1.36. TCP also repeated three times as many packets.

I counted what happened to each frame. One leaf's dead uplink costs every host a few frames, since every host has peers behind that leaf. Each host then doubted all of its [fans](fans.md):
it pinged them, and dialled more connections where the answers were slow. That step had 40,000 to 67,000 such sweeps of a fan, for 65,280 frames. It took two to three times the processor time of a healthy step,
on a machine that was already three quarters busy. Answers came later still, so hosts dialled more, and TCP repeated more packets. A false alarm in a first step set off the same thing.

## The options

| Option | Result |
|---|---|
| Do not replan for a slow bundle. My first guess was that the new version's connections were the cost | Wrong. The step was as bad where no version came in it. The machine's host was starved in those runs, so they give no figure: 1.5 to 5.9, with or without |
| **Doubt only the fans towards the leaf that lost the frame** | Chosen. All fans are doubted once frames for two leaves are lost within a second. A host with at most 192 fans doubts them all at once, as before |

## With real bytes

`real_bytes ecmp-cut-256 --steps 7 --warm-up-s 0` on 32 cores, three times each in turn. Both sides were one build with a switch, and wrote a trace of every frame.
The machine's host withheld 49, 104 and 14 core-seconds from the earlier rule's runs, and 17, 28 and 3 from the new one's, of 1,500 to 1,850.

| Time over the bound, in each run | All fans | One leaf's |
|---|---|---|
| First step | 1.80, 1.86, 1.69 | 1.56, 1.54, 1.59 |
| Second step | 2.13, 1.43, 1.14 | 1.15, 1.17, 1.15 |
| Last healthy step | 1.13, 1.19, 1.12 | 1.13, 1.15, 1.13 |
| The cut's step | 1.17, 1.41, 1.16 | **1.33, 1.34, 1.23** |
| The next | 1.65, 3.86, 2.13 | 1.21, 1.42, 1.16 |
| The one after that | 1.20, 1.54, 1.20 | 1.16, 1.31, 1.13 |
| Core-seconds of the step after the cut | 161, 346, 200 | 108, 114, 94 |
| Thousands of packets that TCP repeated in a step | 79, 227, 64 | 13, 19, 13 |
| Those as a share of all bytes, on 16 hosts' open connections | 2.0%, 4.2%, 2.0% | 0.5%, 0.4%, 0.5% |
| A host's TCP sockets at the end | 2,100 to 2,500 | 1,370 to 1,450 |

## What it costs

The cut's own step was slower in two pairs of the three. I guess that the needless sweeps had left spare connections ready.
A dead spine has the same cost. These are simulated, on the same 256 hosts at a slowdown of 1,000:

| The fault's step; the next | All fans | One leaf's |
|---|---|---|
| An uplink is cut, one seed | 1.13; 1.26 | 1.15; 1.14 |
| An uplink falls to a quarter, one seed | 1.25; 1.23 | 1.22; 1.23 |
| A spine dies, three seeds | 1.25, 1.26, 1.19; 1.18 each time | 1.43, 1.19, 1.27; 1.26, 1.22, 1.21 |

Static routes have no fans, so `larchmont` never reaches this rule. The simulator showed only a little of the gain, because it charges no processor time.

## What is left

A first step on hashed hosts that are short of processor time still feeds itself in this way. It holds most frames for pings, and dials more when those are late.
Before this change, 128 real hosts on four cores, at a slowdown of 4,000, failed their first step. That was not run again.
