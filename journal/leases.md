# A short step with no Python in the agent

## The problem

A 4 KiB all-to-all on 4 hosts took 2.2 times Gloo's time, nearly all of it in some 250 small Python functions ([cold calls](cold-calls.md)).
A trial in C took 77 us for 499, but it had no failures, versions or sealed votes, and no Python in the rank.

The risk was a second implementation of the agreement. So the question was how little of that the C could know.

## The design

Python leases a group to the C between two steps, and takes it back before it does anything else for that group. Every action of a group already went through `Context.run`, so one line there
makes that true. Nothing in Python changes during a lease, so the conditions that allowed it (the root would share its vote, no version is coming, the ways are known) hold until it ends.
The C has rules 1 to 4 for votes that are all shared. Rules 5 to 7 stay in Python: the C only refuses what would need them.

| Choice | The other way | Why |
|---|---|---|
| The C sends the same msgpack as Python, and seals it with the same BLAKE2b | A format of its own | Hosts are in different modes all the time, and the simulator's hooks read the same messages. Neither OpenSSL's nor CPython's BLAKE2b can be counted on from C, so 35 lines repeat it |
| Python learns a shape by running it, and the C copies the pump's `Start` | The C works out paces and routes | The sender was being rewritten at the same time, and the C needed no change for that |
| A take-back adopts the running run, and replays the packets and votes | Start the step again | Frames that have been acknowledged are never sent again |
| The vote and the root's `shared` are set before anything is replayed | Let Python decide them again | A root that forgot its shared vote would call a verdict certain. That is now a planted bug |
| The C reads a call's buffers from its packet | Compare whole packets | Counts and shared arrays change the packet at every call |
| It runs on the agent's own thread, for at most 1 ms at a time | A thread of its own | No lock, and the pump already lends its sockets to that thread |
| Totals for each shape, and the steps that a trace would keep | A record of each step | Python would spend 10 us on each, in pauses of 25 ms |

Tables for new counts come from the same C function that Python calls. It has a copy of the counts, which Python uses too if it takes over: a client could otherwise change them in between.

## What each change gains

Four hosts shared four cores of a Xeon virtual machine whose other cores were overloaded, so the same code's times moved by a factor of two within an hour. Only figures from one run, in which the variants
took turns, can be compared. These are all-to-alls of plain arrays at df5722c1, in microseconds: the median of 9 to 15 turns, and their range.

| Size | No leases | Leases | Gloo |
|---|---|---|---|
| 4 KiB | 1,414 (1,178 to 2,683) | 597 (373 to 895) | 1,159 (896 to 1,931) |
| 4 KiB, 3 ms apart | 2,596 (2,215 to 4,214) | 1,589 (1,340 to 1,768) | 1,754 (1,560 to 2,146) |
| 256 KiB | 1,864 (1,677 to 2,003) | 970 (758 to 1,264) | 1,429 (1,088 to 1,685) |
| 1 MiB | 2,818 (2,604 to 3,303) | 1,963 (1,594 to 2,660) | 1,981 (1,694 to 2,237) |
| 4 MiB | 8,229 (7,630 to 8,695) | 7,336 (6,387 to 8,376) | 4,201 (3,711 to 4,581) |
| 8 MiB | 12,153 (11,212 to 15,887) | 11,762 (10,138 to 12,257) | 7,091 (6,321 to 7,748) |

The smaller changes were not timed in turn, so they are given as work saved:

| Change | Saves |
|---|---|
| The C sleeps on the sockets for 30 ms after a step | A wake-up through Python for a call that comes after the spin. It was lost in the noise |
| The rank spins in C, and notes its wait in a plain tuple | 2,261 bytecodes a call became 2,142 |
| One rank's small counts are compiled directly | 4,233 became 3,161 |

**The roofline.** The trial's 77 us is the kernel's: three TCP messages, four or five datagrams and four packets for each host, at 3 to 9 us each. With the rank's 43 us that is 120, or half of Gloo's 236 on that machine.
So in a row the target of 0.5 is the roofline for a rank in Python, and three flights.

## Each call beside Gloo

`python -m benchmarks.short_calls` times calls on the loopback, in turn with Gloo's, and checks every byte.
These are calls of 4 KiB on four hosts that share four cores of a busy virtual machine (Xeon), at commit 1bc96fd7. A cell is Timeweave's time over Gloo's, as the median of three turns.

| Call | Plain arrays, in a row | 3 ms apart | PyTorch, in a row | 3 ms apart |
|---|---|---|---|---|
| All-to-all | 0.39 | 0.82 | 0.85 | 1.09 |
| All-to-all with new counts | 0.62 | 1.02 | 0.92 | 1.29 |
| All-gather | 0.18 | 0.60 | 0.32 | 0.89 |
| Barrier | 0.56 | 0.78 | 1.01 | 1.31 |
| Reduce-scatter | 0.16 | | 0.27 | |
| All-reduce | 0.19 | | 0.30 | |

Gloo's sums took longer than the pause, so they have no figure for it.

## Wrong guesses, and what went wrong

- **Leasing again after every action.** A root that waits for its own ranks hears a status from each host, and began and ended a lease for each: 49,000 take-backs for 167 leased steps in one
  run under faults. A step now gets three tries.
- **`why` blamed a rank that had only waited in another group.** The first version sent the next step to Python after one long step, timed from the host's *last* call. It missed a wait of the first rank,
  and many short waits. Leased steps now enter the log of attendance as one, and a group's step runs in Python after 20 ms in others.
- **Replaying all packets before queueing any.** Equal packets resolve to the same objects, whose step the second then overwrote. The first 30 simulated histories found that.
- **We expected the agent to remain the cost.** With calls 3 ms apart, a trace of one core shows about 310 us in the rank's Python and 130 in the agent. The rank runs 2,140 bytecodes in 64 functions,
  none of which is over a tenth. Small cuts there gained 5%.
- **A rank that spins even on a crowded core** was slower: 661 us for 597, and 1,724 for 1,589 with pauses.
- **Queued calls.** The C runs them one after another, where Python starts the next while one commits. On long links that would lose a flight in three, so they stay in Python there.

## Left to try

- **The same lease in the rank:** a blocking call that repeats would run in one short function, and build its `Pending` and ledger entry only if something goes wrong. That is the way to half of Gloo's
  time after a pause. It must cope with Ctrl-C at any line, and with a handler that calls into the group.
- **One wake-up for a sleeping rank,** in place of three, by peeking past `Held` and `Decided`. The trace suggests 25 us.
- **Steps of tokens.** Their tables are made in C too, so a shape could have a second kind of recipe. Their frames' tag depends on the routing, which the C would have to hash.
- **Overlap of queued calls in the C.** A group whose queue never drains also stays in Python after its first take-back.
- **Groups of over 64 hosts,** which have no shortcut, would need the root's orders in C.
- **Sending the input from the rank's own memory.** At 1 MiB the two copies through shared memory and the two checksums are most of what Gloo does not do.
