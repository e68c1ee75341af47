# A host's own cost in the customer's step

Figures are from `python -m benchmarks.one_agent`, as step time over the time that the pace allows, and as the agent's
core-seconds for each GB that it sends while it receives as much. "Busy" is five cores for the host and four for its peers, on a
machine whose other cores were full. "Quiet" is ten and six of an idle one. The same code costs from 1.06 to 1.40 core-s a GB from one
minute to the next, so a smaller difference in a single run is only a hint. [The earlier figures](earlier-figures.md) have the results.

## The problem

The old benchmark ran 255 real peers beside the agent, and so measured them: 3.7 times the bound. Against peers that only keep their
timetables and compare bytes, a member took 1.24 to 1.51 on busy cores, at 1.7 core-s a GB. Sleeping on the pump's lock and waking
from it was a fifth of its profile.

## The roofline

| Core-s a GB, in an early experiment | 64 KiB frames: quiet, busy | 256 KiB: quiet, busy |
|---|---|---|
| Bare TCP from memory to memory, both ends on one thread, so with no wake-up | 0.40, 0.53 | 0.28, 0.32 |
| The same with an 80-byte answer to each frame | 0.52, 0.71 | 0.30, 0.36 |
| Bare TCP on two threads, with no answer | 0.76, 0.66 | 0.36, 0.59 |
| The pump's two copies and two checksums, on top | 0.16, 0.22 | 0.17, 0.15 |

So a pump on several threads, with answers, cannot be far under 1.0 at 64 KiB. The benchmark's own peers show the same: they have no
lock and no tables, their bytes never leave the cache, and they cost 1.1 to 1.4. Two thirds of the pump's time is now the kernel's,
and an eighth is waking those peers, which a network card would do in its place.

## Each change

| Change | Cores | p50 | p99 | Core-s a GB |
|---|---|---|---|---|
| None | busy | 1.51 | 1.87 | 1.75 |
| Spin for the lock, about 7 us | busy | 1.10 | 1.56 | 1.74 |
| That, and each thread keeps its own latest buffer | busy | 1.09 | 1.19 | 1.66 |
| The same, with a spin of about 50 us | busy | 1.012 | 1.07 | 1.69 |
| That, and the answer to a frame carries TCP's acknowledgement | busy | 1.014 | 1.26 | 1.51 |
| That, with threads woken in a fixed order and receives found by a hash | busy | 1.013 | 1.05 | 1.40 |
| None | quiet | 1.009 | 1.055 | 1.71 |
| Only the spin of 50 us | quiet | 1.009 | 1.015 | 1.65 |
| Only own buffers; only the carried acknowledgement | quiet | 1.03; 1.08 | 1.09; 1.11 | 1.81; 2.02 |
| The spin and own buffers | quiet | 1.011 | 1.017 | 1.68 |
| Those and the carried acknowledgement | quiet | 1.011 | 1.016 | 1.50 |

Without the spin nothing else gains: the threads then queue for the lock asleep, whatever they do between. A short spin is not enough,
since one sleeper makes the next holder pay for a wake-up. A spin that ends in vain halves the next one. With eight agents on four cores
(`unshaped 64MiB --hosts 8`), two runs took 94 and 111 ms with the spin, and 99 and 102 without.

TCP acknowledges a large frame as it is read, a moment before the pump's own answer. So the pump peeks, answers, and then discards the
bytes: one more system call, and one packet less.

## Tried, and not kept

| Idea | Result | Why not |
|---|---|---|
| At most four threads, for eight | 1.35 core-s for 1.50, but a p99 of 1.04 for 1.016; three missed the pace, at 1.35 | The fixed order of waking gains as much, and keeps the reserve |
| Another thread only after 1 ms of unbroken work | 1.43 for 1.50 | Late frames look like queues to the loop |
| Searching for a frame's row outside the lock | 1.66 for 1.69, within the noise | A hash is simpler, and spares the sort of the receives too |
| Frames of 60 KiB, which fit one offloaded packet; of 256 KiB; of 32 KiB | 1.45; 0.90; 1.6 to 2.3 | The switches' queues choose the size |

**A wrong guess:** that copies and checksums were the cost. They are a fifth of it, and sending from the rank's memory would save 3%.

**Another:** that the scripted peers could stamp a frame's arrival when they read it. Their own lateness then passes for a queue. They
use the kernel's stamp, as a pump does.

**And one in the loop:** that TCP repeats only what is lost. A receiver that is 2 ms late draws a probe of the tail, and all of 1,424
repeats were such duplicates. The sender then took its hosts' delays for queues. Leaving them out took a member's p99 on busy cores from 1.51 to 1.03.

**A host that fell behind stayed behind.** Its thousands of waiting frames were searched for a spare path with the lock held, for longer than the
other threads spin. On four busy cores a root took 2.6. With each search cut off after 10 us it took 1.03; a spin of 200 us instead gave 1.39.

## New counts

A step's 33,000 rows are compiled before its first byte. On busy cores the first byte left after 21.5 ms, for 1.8 with repeated counts.

| Change | First byte, ms |
|---|---|
| Rows are copied whole, and receives are not sorted | 12.8 |
| Each column is written once; sends are sorted by a packed key; the C library keeps the last tables' pages; counts are cached only when they have come twice | 8.8 |

Compiling a first sixteenth of the step apart would hide the rest, but each step would be two runs. It was not built, for 1% of a step.

## Sums

In `reduce-4` the sums were two thirds of the pump's time. They read 4 KiB of one rank and then of the next, in 16-byte registers.

| One core, GB/s of terms | float32 | bfloat16 | float16 |
|---|---|---|---|
| Before | 14 | 7.6 | 1.5 |
| Wide registers, by the kernel that sums tokens | 16 | 13 | 1.3 |
| And 128 elements of each rank in turn | 19 | 11 | 1.3 |
| And conversions with no branch | 19 | 11 | 5 |

A plain read takes 21 to 30 GB/s. Prefetching made every case slower.

## The worst steps of a root

A root's p99 stayed at 1.2 beside a member's 1.01. I suspected lost datagrams, since the delay was near the root's 122 ms of patience, and then false losses that
slow the pace. On four cores at slowdowns 1.9 and 2.5, no datagram was dropped, and most slow steps had seen no loss. The pump's processor time in them was 1.5 to 1.9 s, against
1.1 to 1.4 in the quick ones, so there it was short of cores. Whether that is also the cause on ten cores is not known.
