# Many frames for each turn of the pump's lock

Figures are from five cores of a virtual machine whose other cores were busy, unless they say otherwise. A GB is one that is sent while as much is received.

## The problem

A frame took the lock about ten times: to be built, written, read, claimed, placed, answered, and twice more for the answer. With eight threads the lock was a quarter of the profile.

## A trial's collapse

A trial added a second, fast path that read one frame from each of several connections. It was quicker alone, but a whole agent that was paced ten times too fast fell to half of its old rate, and opened far more connections.

| `one_agent unpaced` | GB/s | Connections | Frames given up as stalled | A frame's wait to be written |
|---|---|---|---|---|
| Before | 2.3 to 2.4 | 1,000 | 0 | 0.7 ms |
| The trial's reads | 1.3 to 1.8 | 1,500 to 1,750 | 12,000 to 14,000 | 3 to 5 ms |
| The same, and eight writes for each turn of reads | 2.0 to 2.5 | 1,000 | 2 to 6 | 1 ms |
| The trial's reads and writes | 2.7 | 1,030 to 1,090 | 284 | 1.3 ms |

Reads and writes took turns, but a turn now read four frames and wrote one. Frames waited to be written for longer than the pump's patience. It took their paths for stalled and the network for lossy, and began to ration its links.
So both kinds of turn now have one limit in bytes, and a frame whose connection only waits for a thread is never held against its path.
My first suspects, `SO_RCVLOWAT` and repeated peeks at partial frames, had nothing to do with it.

## The design

The trial's fast path repeated the rules for a frame. Instead the one path has phases: a thread checks all that it has read, sorts it under the lock, places it without, and finishes. Writing is alike.
A pump with no threads, or with no large step, takes one connection a turn, so simulations are as they were.

| One pump, 256 connections: GB/s (core-s a GB) | 16 KiB frames | 64 KiB | 256 KiB | 64 KiB, one thread |
|---|---|---|---|---|
| Before | 1.6 (2.4) | 3.8 to 4.0 (1.26) | 7.2 to 7.4 (0.68) | 1.5 (0.67) |
| Turns of 256 KiB | 2.3 to 2.6 (1.66) | 4.6 to 5.0 (0.98) | 6.9 to 7.3 (0.68) | 1.6 (0.62) |
| Turns of 512 KiB | 2.5 to 2.6 (1.60) | 4.7 (0.96) | 7.1 to 7.2 (0.65) | 1.6 (0.63) |
| The trial's fast path | | 5.5 (0.83) | 7.9 (0.58) | |

The fast path is a tenth quicker still, as it claims a receive with no lock. That was not worth a second copy of the rules.

A whole agent with 255 peers was not timed beside 0.6.0 on a quiet machine, nor with ten or sixteen cores. On six cores of a slower machine it moved 1.9 to 2.1 GB/s, at 1.9 to 2.0 core-s a GB.
There one pump with ten threads moved 4.5 GB/s in frames of 60 KiB, 7.8 in frames of 240 KiB, and 3.2 as datagrams. So 100 Gb/s on ten cores has not been shown.
Frames that grow while the processor limits a step were not built: all hosts must cut a step alike, so the root would have to order it.

## Sums

| One core, eight terms, GB/s of terms | float32 from memory | In the cache | bfloat16 from memory | float16 |
|---|---|---|---|---|
| 512 sums in the first cache | 10 to 11 | 26 to 31 | 16.5 | 5.6 |
| 64 sums in registers, as first written | 6.4 | 4 to 6 | | 1.0 |
| With an empty `asm` in the loop over terms | 14.8 | 42 | 23 | 6.5 |

The first version was slower, most likely since GCC joins the loops over terms and elements, and then uses no wide register. The order of the sums, and so every bit, is the same.
A sum of one term is sent from where it lies.
