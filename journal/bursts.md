# Bursts of frames, and every pass over a large call's bytes

Figures are from eight cores of a virtual machine (Xeon) whose other 24 were busy. Its speed drifted by a quarter within minutes, so variants took turns, and a difference under a tenth is only a hint.
A GB is one that is sent while as much is received.

## The problem

Through PyTorch, a large all-to-all took up to 2.3 times Gloo's time. `beside_gloo` had never finished on eight hosts. It was slow, and not stuck: it takes over a minute, and now prints each row as it goes.

## The roofline

Eight processes at once, on 256 MiB each, in pieces of 64 KiB:

| Pass, in GB/s a core | From memory, small pages | Huge pages | From the last cache |
|---|---|---|---|
| Copy with uncached stores | 6.0 | 6.1 | 10 to 13 |
| The same, in eight streams with prefetches | 6.7 | 7.4 | 10 to 12 |
| `memcpy` | 4.3 | 4.8 | 10 |
| Checksum | 7.1 | 8.4 | 18, and 35 from the core's own |
| Uncached stores of bytes that the core has | 15 | 16 | |
| `process_vm_readv` into the core's cache | 4.7 | 5.9 | 8 to 12 |
| `process_vm_writev` from it | 3.8 | 5.1 | 9 to 12 |

So what counts is how often a byte is read from memory. In core-seconds a GB, as profiled in an all-to-all of 64 MiB on eight hosts with frames of 256 KiB:

| Pass | Ordinary array | Shared, by estimate |
|---|---|---|
| The rank copies in and out, and its own block | 0.30 | |
| Two checksums, of which the sender's reads memory | 0.18 | 0.18 |
| The kernel's copy to the receiver. The sender splices | 0.18 | 0.18 |
| The store of checked bytes, and a shared array's own block | 0.07 | 0.09 |
| The rest of the kernel | 0.23 | 0.23 |
| The agents' Python: reports, the coordinator, the commit | 0.13 | 0.13 |
| These together | 1.09 | 0.81 |

Gloo and Open MPI take about 0.7 in all. With no Python and no idle moment, an ordinary array would still take 0.96. **So on cores that are all busy it cannot match them,** and a shared one only just can.
With spare cores the rank's copies overlap the step, and calls from 64 MiB draw level or win.

| Way round the rank's copies | Verdict |
|---|---|
| The agent reads and writes the rank with `process_vm_readv` and `writev` | By the first table they cost 0.21 and 0.26, and save passes worth about as much. They also need the right to trace the rank, and a late agent could write to a rank that has given up. Not built |
| Cached stores into the staging memory, so that its reader finds it near | Built as a knob: 6.2 ms for 5.8 at 4 MiB, 27 for 23 at 16 MiB, and 92 for 81 at 64 MiB |
| A smaller window, for the same reason | No gain at 4 MiB, and 8% slower at 64 MiB |
| An allocator for all large tensors | [Still not built](shared-tensors.md). It is the only way left, and would change what a fork and a resize do to every tensor |

## Bursts

Larger frames gave a quarter on eight hosts: 49 ms for 65 at 64 MiB. But all hosts must cut a step alike, so frames that grow need an order from the root, and they stay large for a step in which a queue fills.

Most of a frame's cost is for each write, packet, answer and wake-up, and not for its header. So frames keep their size, and a connection takes up to 300 KiB of them in one write, from where they lie. A read takes as much, and their answers leave together.
A timetable deals a host's frames to its peers in turn, so few wait at one connection. Therefore overdue frames of the same path may pass their windows to follow one that is leaving. They do so only while most round trips are spent in hosts, and nothing has been lost for 0.1 s.
Each sender decides by itself. A pump with no threads never bursts, so simulations are as they were, and say nothing about what bursts do to a switch's queue.

| One pump, 256 connections: GB/s (core-s a GB) | Frames of 64 KiB | 16 KiB |
|---|---|---|
| Before | 6.4 to 6.6 (0.94 to 1.13) | 2.3 (1.70) |
| Bursts of 300 KiB | 8.6 (0.78) | 4.7 (0.97) |
| The same, copied and not spliced | 8.7 (0.75) | 4.6 (0.99) |
| Bursts of 530 KiB | 8.5 (0.74) | 4.7 (0.97) |
| In a busier minute, three turns: before | 4.5, 5.1, 6.2 (1.10 to 1.13) | |
| Bursts | 5.0, 7.4, 6.9 (0.84 to 0.86) | |
| Two further turns: no frame passes its window | 6.0, 5.5 (1.20, 1.09) | |
| Bursts | 6.8, 6.8 (0.87, 0.93) | |

Eight whole agents wrote three frames at a time, and took 54 ms for 65 at 64 MiB; without splicing, 63. There, passing the windows gained only 3%.
A step that keeps its pace has no overdue frames, and gains nothing.

## Smaller changes

| Change | Gain by itself |
|---|---|
| Packing stays at rest while a lagging step takes over three times its planned time. Noise used to end the rest | The codec was a fifth of eight hosts' profile. With it off, 16 MiB took 20 ms for 23 |
| Frames are spliced from 48 KiB, and not 96 | One agent with 255 peers, at its pace: 0.98 and 0.94 core-s a GB, for 1.00 and 1.03 |
| A term is added as it is read, if its fold waits for nothing else | Reduce-scatter of 16 MiB on four hosts: 10.2 ms for 10.9 |
| With that, a partial sum leaves from where it is kept | 10.7 for 12.0; at 64 MiB, 33 for 37 |
| A short step sends from the rank's buffer; a rank's large copies store past the cache; programs of 20 MiB are kept | Together, 0 to 8% at 1 and 4 MiB, which is within the noise |
| **Not kept:** another thread joins after 80 us of unbroken work, and not 300 | 6% quicker at 4 MiB, and 5 to 13% slower at 16 MiB |

## Beside Gloo and Open MPI

`beside_gloo --shared --turns 3`, one run each. A cell is Timeweave's time over Gloo's, and after the semicolon the same with shared tensors. The first run had constant data, and the second random.

| Hosts, size | All-to-all, before | After | All-gather | Reduce-scatter | All-reduce, before | After |
|---|---|---|---|---|---|---|
| 4, 1 MiB | 1.77; 1.42 | 1.92; 1.41 | 1.04; 0.81 | 0.72; 0.53 | 1.96; 1.79 | 1.91; 1.86 |
| 4, 4 MiB | 1.91; 1.36 | 1.64; 1.18 | 1.03; 0.71 | 0.68; 0.48 | 1.88; 1.65 | 1.84; 1.66 |
| 4, 16 MiB | 1.30; 0.83 | 1.20; 0.83 | 0.73; 0.54 | 0.57; 0.48 | 1.93; 1.79 | 1.82; 1.76 |
| 4, 64 MiB | 1.05; 0.80 | 0.78; 0.64 | 0.31; 0.37 | 0.35; 0.28 | 1.57; 1.63 | 1.34; 1.33 |
| 4, 256 MiB | | 0.78 | 0.33 | 0.37 | | 1.37 |
| 8, 1 MiB | 1.21; 0.99 | 1.65; 1.21 | 0.48; 0.38 | 0.26; 0.21 | 0.57; 0.59 | 0.60; 0.52 |
| 8, 4 MiB | 2.31; 1.56 | 2.00; 1.46 | 1.03; 0.82 | 0.59; 0.52 | 1.73; 1.57 | 1.89; 1.86 |
| 8, 16 MiB | 2.22; 1.45 | 1.87; 1.51 | 0.98; 0.74 | 0.66; 0.57 | 2.10; 2.20 | 2.01; 2.37 |
| 8, 64 MiB | 2.30; 1.62 | 1.72; 1.23 | 0.54; 0.51 | 0.54; 0.43 | 1.29; 1.68 | 1.56; 1.51 |

All-to-all and all-reduce still miss the target of 1. Gloo's all-reduce works in place, in the cache. Ours is two steps that each commit, and then a copy, since a failure must leave the input whole.

On four hosts and eight cores, an all-to-all took these times Open MPI's, which uses four: with `group.empty`, 1.35 to 1.45 at 4 MiB and 0.96 to 1.03 at 16 MiB; with ordinary arrays, 1.65 and 1.23 to 1.28. A reduce-scatter took 0.4 to 0.6.

## On 32 quiet cores

Another virtual machine (AMD EPYC), three runs each, at commit 963d9623. With eight hosts and ordinary tensors, over Gloo's time:

| Size | All-to-all | All-gather | Reduce-scatter | All-reduce |
|---|---|---|---|---|
| 1 MiB | 1.02 to 1.18 | 0.47 to 0.54 | 0.27 to 0.31 | 0.53 to 0.56 |
| 4 MiB | 1.52 to 1.57 | 0.74 to 0.90 | 0.47 to 0.79 | 1.23 to 1.30 |
| 16 MiB | 0.89 to 1.57 | 0.59 to 1.01 | 0.46 to 0.47 | 1.06 to 1.29 |
| 64 MiB | 1.00 to 1.23 | 0.39 to 0.42 | 0.28 to 0.30 | 0.78 to 0.96 |
| 256 MiB, at 5b9cde07 | 0.89 to 1.02 | 0.30 to 0.35 | 0.25 to 0.28 | 0.75 to 0.78 |

| In turn with 90383f79 | Before | After | Target |
|---|---|---|---|
| `one_agent unpaced`, 10 cores: GB/s (core-s a GB) | 3.0, 3.2, 2.8 (1.56 to 1.67) | 3.6, 2.9, 2.8 (1.25 to 1.34) | 12.5 |
| 16 cores | 2.5, 2.6, 2.2 (1.58 to 1.71) | 2.9, 2.6, 2.6 (1.35 to 1.40) | 25 |
| `ladder-4`, p50 over the bound | 1.28, 1.37, 1.37 | 1.31, 1.35, 1.35 | 1.08 |

All three are missed by far. The agent keeps only about four cores busy, as do its stand-in peers, and more cores make it slower. I suspect the lock, as for datagrams below, but did not profile that machine, and the peers may be the limit.

## Datagrams

An MTU of 1,500 costs little: 3.1 GB/s against 4.0 at 9,000, or 2.9 against 3.1 in another run. What limits both is the pump's lock. Three threads move 1.9 GB/s, and eight only 2.5 to 3.9.
The work under the lock seems to be about 16 us a frame, by the rate at which it saturates. Its profile is flat, so I take it for cache misses on state that another core used last.

| Try, in GB/s | Three threads | Eight |
|---|---|---|
| A burst takes the lock four times at its receiver | 2.0, 1.9, 1.7 | 2.4, 2.5, 2.8 |
| One turn of the lock for a whole read (bb7da9c3, removed in 226796c7) | 1.9, 1.9, 1.7 | 1.7, 1.5, 1.7 |

Longer turns outlasted the spin, and the threads slept on the lock 30,000 times a second. A spin five times as long, which went on while the lock changed hands, brought back the old rate and no more.

**Wrong guesses.** I first took that design for a gain, since it used a fifth less processor time. That was only threads that slept where they had spun.
Then I blamed the window: a burst is stamped when it is taken, so its wait behind others passes for a queue. A stamp at the system call made the window grow to 90 MB, and moved no more. Nor did larger reads or smaller writes.

## Slowed hosts

64 slowed hosts kept 4.4 cores busy while a planner worked: the agents' Python 1.4, the planner 0.8, the pumps 0.8, and the delay workers 0.6. Of that Python, 43% was `Sender._look`, a fifth the agreement, and 9% the watch for stalls.
No single part would take a step of 256 hosts from 15 cores to 9, and nothing was changed.

## Left to try

- Give each thread its own channels, flows and timers, or let one thread do all the work that needs the lock. Datagrams cannot pass about 4 GB/s otherwise.
- One receipt for several bursts of a channel.
- Bound a flow's window by what its receivers' sockets hold.
- An all-reduce as one step, in which each sum is sent on as it is completed.
- Write an in-place result while its step runs, and put the input back from its staged copy after a failure.
- Let the agent's thread move frames in a step of a few MiB. It now spins beside the pump's thread, for as much processor time as that uses.
- No reports and no rounds while hosts limit a step, since nothing is learned from them. They are half of the agents' Python there.
