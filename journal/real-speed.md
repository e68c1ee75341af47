# Measuring the customer's speed and size

The loop had been tuned at slowdown 1000, where a queue lasts 200 ms. At the real speed it lasts 0.2 ms, and a step of 256 hosts moves
275 GB, which no machine here can. The simulator in `tests/simulation` carries real bytes and has no TCP, so it could not stand in.

## What is real

A first version had a stub for the controllers. It named the first hosts as coordinators, replanned after a second, and knew one all-to-all. Each
further case would have meant copying a rule. So the real `Leader` runs instead, on an asyncio loop whose callbacks are the simulator's events. Groups, shares,
fallbacks and all three collectives then ran with no code of their own. The same loop runs the real dialer for ECMP. Solves are cached on disk by their
task and the planner's source.

Python makes the connections, as in an agent. That took the route tables and redials out of the C.

We considered counting the bytes written to each output address. That would check only the tables, which other tests check with real
bytes, so the page says that no byte is checked.

## Speed

Core-seconds for a step of 1 GiB a host, on a machine that other work kept busy, so within about 15%. A miss of the second cache cost 170 to 380 ns there.

| Change | 64 hosts | 256 hosts |
|---|---|---|
| A heap of pointers to packets (b1025a9) | 22 | 140 |
| A wheel of 0.5 us ticks, packets by value, and rings and heads from one hot pool | 12.4 | |
| Each tick prefetches its connections, in rounds | 11.3 | 70 to 80 |
| Large pages for `malloc` | 5% less | 60 |
| A better hash of connections' names, and a prefetch of the pump's connection; the pump itself got cheaper meanwhile | | 38 |

Copying only a payload's mark about halves the time of relays and sums; those copies were 31% of the training mix. Of what is left at 256 hosts, about half is the pump's own misses, a
quarter the links and TCP, and a sixth Python.

| Did not help | Why |
|---|---|
| Writing events in place, against stalls of forwarded stores | No change: we had taken cache misses for stalls |
| Prefetching the pump's tasks and rows for each acknowledgement | Too little to measure, and it would tie the simulator to their layout |
| Moving a frame's packets as one event | An early experiment: twice as fast, but too harsh once anything is dropped |
| Threads | Not built. Links give 2 us of lookahead, so 200,000 barriers a step, and seeds already fill the cores |

## Where it disagrees

[The table](earlier-figures.md#the-simulator) agrees within 3% where cores are idle and steps are long. With queues of 128 KiB it is too kind, so we read the
kernel's counters, on a busy machine. A step had:

| | Drops | Packets resent | Of those, needless | Tail probes | Timeouts |
|---|---|---|---|---|---|
| Testbed | 155 | 345 | 57 | 64 | 1.8 |
| Simulated | 156 | 156 | 0 | 2 | 0.3 |

One timeout is a quarter of that step, which accounts for the gap. The testbed probably loses two segments at a drop, since its queues hold
offloaded bursts whole; a switch does not. So the model was left alone.

## Blind senders

The first sprayer sent pieces of four packets at 97% of its busiest link, and met the slow link in mid-step. On 16 hosts it was within 4% of the least time for its split. On
256 it took 7.2 times the bound, where that least time is 3.63: the queue overflowed, and its resends kept it full. That would have doubled
our lead. With two packets, 96%, and the fault in place from the start, it drops nothing and takes 3.78.

## The testbed's bursts

A bucket of 2 ms lets 6 MB through at once at 25 Gb/s, beside a queue of 1 MiB. On idle cores, one run each:

| A link's bucket | One flow's share of 4 Gb/s | Of 10 Gb/s | `ladder-16` | `ladder-4` |
|---|---|---|---|---|
| 2 ms | 1.000 | 0.99 | 1.025 | 1.38 |
| At most 256 KiB | 1.000 | 0.91 | 1.030 | 1.27 |
| **At most 128 KiB** | 1.000 | 0.91 | 1.037 | 1.30 |

We chose an eighth of the default queue. It still holds an offloaded burst of 64 KiB, which would otherwise be cut up at every hop. The price is that a link no
longer makes up for a late sender: on busy cores one flow got 0.86 of 4 Gb/s, against 0.99. A real link does not either.
