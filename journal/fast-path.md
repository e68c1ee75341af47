# The agent on fast links

All figures are all-to-alls between two hosts on the loopback of one 32-core virtual machine (AMD EPYC),
of which other work used between a half and nearly all. Differences under about 20% are noise. "Back to
back" is a loop of calls on the same buffers. `benchmarks/two_hosts.py` pauses between steps to check
every byte, so it starts each one with cold caches and sleeping cores, and is slower.

## The problem

With 1 GiB a host the benchmark gave 0.64 GB/s each way, against a target of 2.5. The agent was one
thread, which hashed, wrote, read, hashed again and copied every byte, and copied the host's own half too.

What the machine can do, without Timeweave:

| Work | GB/s |
|---|---|
| xxh3, from memory | 20 |
| A copy | 7 to 9 |
| One TCP connection, with a thread at each end | 1.2 to 2.1 with BBR, 1.6 to 2.0 with Reno |
| Four connections | 4.5 to 6.9, also with two such tests at once |

I had expected the checksum to be the cost, and one extra thread to be the cure. The checksum is a tenth
of the cost, and no number of threads takes a single connection to the target.

## Options

**Receive straight into the output.** It would save one copy of three. But a frame is checked only once it
is whole, and its repeat may come by another path meanwhile, so the protocol would need claims on byte
ranges that can be revoked across threads. It does nothing for sums, or for frames that come before their
step. Not built: the target can be reached while unchecked bytes stay out of the ranks' buffers.

**Stripes** (chosen). A lane gets up to four more one-way connections, each with a blocking thread at both
ends. They hash and move bytes and never see the protocol's state. Two further threads copy. The protocol
only says which work may be done late (`send_large`, `copy`), and `release_buffers` cancels or waits for
all of it before a rank hears a verdict.

| Back to back, 256 MiB to 1 GiB a host | GB/s each way |
|---|---|
| Stripes with 1 MiB frames (4ff0251) | 0.9 to 1.1 |
| The same with a 32 MiB window, or with Reno | 0.9, 1.0 |
| 4 MiB frames and larger local copies | 2.7 to 3.0 |
| 8 MiB frames | 2.7, and slower at 16 MiB a host |
| 4 MiB frames, and a copy backlog of 8 MiB local, 28 in all, with 10 spare buffers | 2.4 to 2.6 |
| The same with four copying threads | 2.5 |
| A backlog of 12 and 48 MiB, with 16 spare buffers (chosen) | 3.4 to 3.6 |

The first row was the surprise: eleven threads, each three quarters idle, and a millisecond a frame
whatever the window. A frame caused about twenty context switches, and futex calls took a fifth of the
CPU time. My reading is that hand-overs of the interpreter's lock are the serial resource; it fits the
rate following the frame's size. Frames grow to 4 MiB only where a send has sixteen of them.

The price is memory: the agent's own grows from 46 MB to about 98 in such a step.

Threads are used only on paths of 1 GB/s or more (copies: on any), in steps of 8 MiB a host or more, for
frames of 256 KiB or more. At 4 to 8 MiB they won nothing. An agent has at most 16 stripes, so with hundreds
of fast peers most lanes still run on the loop.

Running the simulated histories with every frame and copy done late (`test_background.py`) found a real
bug: a large frame left out the lanes for its acknowledgement, which it has only after a setback.

## Plain arrays

The client copied the whole input and the whole output on one thread, at 7 to 9 GB/s, so 1 GiB a host took
391 ms against 155 with shared buffers. Four threads copy 22 GB/s and eight 32.

Large copies are now divided among up to eight threads (88fa2b2 had four). The block that a rank sends itself
goes straight from input to output beside the step, where it took three copies. With four threads 1 GiB took
183 and 213 ms in two runs. With eight it took 239, in a run where shared buffers too took 188 and not 154;
taking turns on a busy machine, eight took 296 and four 436. The thread that waits does any share that no
helper has begun, so a busy pool or Ctrl-C cannot leave a result incomplete.

Letting the agent read and write the caller's own memory would save the other two copies, but an agent that
wakes after its client has given up could then still write there. Copying while frames move needs progress
messages both ways, for at most the 57 ms that the copies took of those 183. Neither was built.

## Small steps: not solved

At 1 MiB a step takes 1.8 to 3.0 ms and Gloo's 0.8 to 1.5; at 4 MiB, 3.8 to 5.4 against 2.3 to 3.6. At 16 MiB
plain arrays are 5 to 20% behind. A timeline of a 1 MiB step, in which every function runs with cold caches:

| Part | ms |
|---|---|
| The client checks, copies in and calls; the agent wakes | 0.4 to 0.6 |
| The agent sets up the step | 0.3 |
| It hashes and writes, then reads, hashes and copies | 0.9 |
| The root sets the pace | 0.4 |
| Commit, witness, and waking the client's two threads | 0.7 |

Reusing the last equal step's pace, with two smaller savings, took 2.65 ms to 2.33 (b268ab4). Gloo has no
second process to wake, no checksum and no commit. These were tried at 4 MiB, each taking turns with the
unchanged code, ten steps at a time. Two runs of the same code differ by up to 0.3 ms.

| Change | ms, without and with |
|---|---|
| Stripes from 2 MiB | 5.04, 5.00 |
| Copying threads from 2 MiB, with shared buffers | 4.98, 6.74 |
| Reno in place of BBR | 5.04, 4.93 |
| The agent polls while a step is open, and the client while it commits | 5.04, 4.80 |
| Every thread pinned to a core | 4.30, 5.29 |

**Polling instead of sleeping** (4a94fef, removed in 7a5f31c). An agent that never slept took a
back-to-back 1 MiB step from 2.4 and 3.0 ms to 1.4 and 2.2. Polling for 4 ms of each short step gave 3.1 and
3.4 ms on the benchmark against 3.3 and 4.0 without, and no gain at 64 KiB. That is within the noise, for
more than twice the CPU time.

What would close the gap is to keep small steps out of the agent, or a compiled loop. Both are large changes.

## 64 hosts at slowdown 250

Steps take either 1.02 or about 1.09 times the bound. An agent uses 7% of a core, so its speed is not the
cause. A trace of a slow step shows nine hosts in ten done at 1.02 and a few 300 ms later, the size of a TCP
timeout. With two such runs at once, 1% of segments were sent again, and 64 KiB frames in place of 150 KB did
not help. The likely cure is in how much may queue on a link, and was not tried.

## Traces of one step from many hosts

Agents hear of a request with their heartbeats, up to 3 s apart, and a job may make thousands of steps in
that time. Keeping every step is too much, and a barrier among agents needs a second round. Each keeps its
latest step for each count of trailing zero bits in the step's number, so any two share a recent one.

## A regression that was not one

Two unshaped hosts took 11.6 ms at 16 MiB on c9a7517, where 5cb6a39 had taken 7.6 on another day. Run in
turn on one machine, three times each, the old commit took 11.4 to 11.8 ms and the new one 11.3 to 11.9.
The machine had changed, and with it the size below which Gloo wins.
