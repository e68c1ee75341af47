# Datagrams on real sockets

[The transport](datagrams.md) does no I/O. This entry is about what carries it, and about what it made needless in the agent.
Figures are from five cores of a virtual machine whose other cores were busy, unless they say otherwise.

## One port, and who may send

| Option | Verdict |
|---|---|
| A second UDP port for data | It needs a new firewall rule on every cluster, and a field in each registration |
| The pump reads all datagrams, and passes the agreement's to Python | Every vote would cross a thread |
| **Sockets that share the port, and a classic BPF filter that deals by the first bytes** | Kept. It needs no privilege |

The first eight bytes of a datagram are a *ticket*, a keyed hash of the cluster's secret. The filter looks at four, and the carrier compares all eight. The head then has 32 more keyed bits.
That is the TCP greeting's strength: a stranger must guess 96 bits, one datagram at a time, and one who can read the links can copy either.
A MAC for each datagram would stop that copying, but not a changed payload, which only has xxHash. It was not built.

A card joins datagrams (GRO) only for flows whose plain hash picks a socket that has asked for it, since the kernel does not run the filter there. So the data's sockets outnumber the agreement's:
four to one with large buffers, and 64 to 19 with Linux's defaults. This comes from reading the kernel's behaviour, and was not measured on a card.

## What connections used to tell

| Fact | By TCP | Now |
|---|---|---|
| An agent has been killed | A reset, and then four refusals | ICMP "port unreachable" starts the same four refusals. A switch can forge one, so it proves nothing by itself |
| A path's MTU is smaller | The kernel shrinks segments | The error comes to Python, which shrinks all later datagrams. Meanwhile IP cuts them up |
| Packets lost | The host's counters in `/proc` | The pump counts by address, for both transports |

libuv stops watching a socket that has an error, so the 64 sources are in an epoll of their own, which the loop watches.

## Processor time

`python -m benchmarks.pump_speed`, five threads, in core-seconds for each GB that is sent while as much is received. Each change is on top of those above it.

| Change | Frames of 60 kB | 64 KiB | 250 kB | MTU 1,500 | MTU 1,500, no offloads |
|---|---|---|---|---|---|
| TCP | 0.86 to 0.88 | 0.96 | 0.66 | | |
| Datagrams, as first written | 1.24 | 1.52 | 1.21 | 1.67 (64 KiB) | 5.9 |
| The payload is sent from the rank's buffer, and a burst is joined on the stack | 1.11 to 1.17 | | 1.07 to 1.09 | 1.19 to 1.28 (60 KiB) | |

A frame of 64 KiB is eight datagrams of 9,000 bytes, and a burst holds seven, so it costs two bursts and two receipts.
The two copies were 17% of the pump's time, since each went through a buffer that another core had used last.
What is left over TCP is the lock, which a frame still takes about six times, and with its spinning is a sixth of the time.

## Beside TCP

`python -m benchmarks.beside_tcp`: four pairs of hosts and four Cubic flows share two uplinks, so an even share is 0.5.

| Sender | The job | TCP |
|---|---|---|
| 0.6.0's connections | 0.11 | 0.89 |
| A window that only follows delay | no step in 15 s | 0.96 |
| Its target rises as the window falls below the timetable's need | 0.21 | 0.78 |
| That need is a rate, so it grows with the round trip | 0.31 | 0.68 |

Beside four BBR flows the last gets 0.33, and beside one Reno flow 0.54 to its 0.40.

## A dead spine

Under 48 slowed hosts with two spines, a job kept only half of its throughput while one was dead, and single steps took 12 to 22 s. I suspected the votes. A trace of each host's window showed three other causes:

- Three round trips in four were dead, and each loss cut the window, down to one datagram, though nothing queued. A payload on a dead way then held that window for a whole timeout.
- A brief step's units waited for a queue of 256 KiB, which is 0.7 s on those links, before each of several tries in a row.
- A brief step's rate had passed for that of faster links, so large steps were told to go 24 times too fast.

Now a host whose units are often overdue turns *wary*: it reopens its windows, and sends payloads only by ways that a scout has just tried. Simulated, over the bound, in the four steps with a dead spine:

| 50 hosts | Before | Wary from 40% overdue | From 25%, with windows reopened, 16 scouts, and short waits for short units |
|---|---|---|---|
| All-to-all of 6 ms | 2.8, 1.4, 6.6, 2.0 | 4.2, 1.4, 3.7, 5.2 | 1.7, 1.4, 1.5, 1.3 |
| The same, slowed | not run to its end | 2.4, 2.2, 3.7, 3.1 | 1.5, 2.0, 4.6, 1.7 |
| Small all-gather, in seconds | 2.9, 2.4, 3.1, 1.8 | 1.9, 1.2, 2.4, 0.7 | 0.4, 0.2, 0.2, 0.1 |

The 4.6 is a step in which the other spine dies, just after the first has healed. The echoes of an old volley of scouts could end a host's wariness, so now only those of counted scouts do.
A host that ceases to be wary also forgets its ways, which all avoid the healed switch. That took the fast case's first step after a healing from 1.7 to between 1.2 and 1.4. The slowed case still has steps of 3 to 4.
**What failed:** forgetting ways while that false exit remained made hosts flap, and a step took ten times the bound. In one run, which also let a wary host doubt its ways anew, a step failed.

## Real bytes

Each is one run, as first step, median and worst over the bound. "Now" is commit 5e3650c7 on a quiet machine of 32 cores. The figures of 0.6.0 are its published ones, from another machine, but for `small-pods`.

| Case | 0.6.0 | Now | Target |
|---|---|---|---|
| `small-pods` | 1.29, 1.20, 1.61 | 1.17, 1.21, **1.87** | 1.09, worst 1.3 |
| `small-sites` | 4.14, 1.40, 1.99 | 4.12, 1.39, **2.27** | 1.2, worst 1.45 |
| `ecmp-degraded-256` | 2.08, 1.21, 1.30 | 1.27, **1.33**, **2.32** | 1.10, first 1.25 |
| 48 hosts while a spine of two is dead, of their healthy throughput | 35% | 60%, and 73% in a shorter run | 80% |

All targets are missed. On slowed links, datagrams win first steps and dead spines, and lose the worst steps. With 256 hosts, healthy steps took 1.18 to 1.25. After the uplink slowed they took 1.41, 1.62, 2.32 and 1.93,
switches dropped 4,100 packets a step on average, and an agent held 155 MB. The cause is not known. A pair has four packets a step there, and the machine had 26 cores busy.

## A cap on each flow

Ports have 200 Mb/s, and each flow is held to 20. Figures are later steps over the bound.

| Routing | 0.6.0 | Now |
|---|---|---|
| ECMP, 2 hosts | 3 to 10 | 1.05, by the 64 source ports |
| Static, 2 hosts | 10 | 1.05 to 1.14, from the third step |
| Static, 4 hosts | 3.3 | 1.05 to 1.26, on busy cores |

With static routes a host opens 24 connections once most of the ports on its paths are rated slow. Asking for all ports, or for one direction of each, missed half of the runs: the coordinator cannot tell which end of a path is at fault.

## Left to try

- Less work under the lock. Taking it once for a whole read of datagrams [lost](bursts.md#datagrams).
- Send a receipt by a way that is known to work, and not by its unit's port number. With half of the spines dead, that doubles the ways that are answered.
- Keep an MTU for each peer, and try the stated one again now and then.
- Give a link with a ceiling its share of the traced ports.

## Tracing in place of steering

A drain needs to know routes, and switches hash UDP differently from TCP. So a probe is now a datagram from one of the 64 sources, and a pair of ports is confined to the sources that were traced round the link.
The receiver confines its receipts by its own traces, so nobody asks about the way back. One probe a pair ends the crossing, where each of up to eight connections needed its own.
That deleted the dialler, its races, the search for mirrored ports, the port book and their messages: 1,400 lines, which commit 737945c3 has.

The price: a link with `max_gbps` among equals carries nothing, where small clusters used to fill it to its ceiling once they had learned their routes.

**Two wrong guesses,** which the simulated switches caught. Ways over a dead link, asked about again and again, filled the queue of traces, so failed ports now rest.
And once a silent spine answered again, the ports that were left all led to it, which read as a switch that ignores ports. A second try is now no evidence about the hash.
