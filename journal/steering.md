# Steering over ECMP

Planned for even shares, an all-to-all on 32 hosts took 1.37 times its bound over ECMP, and 2.4 times for ever
after a cut. Static routes gave 1.05. An early experiment showed that the gap is all in the choice of route: with
source ports that were known to take the planned route both ways, ECMP matched static routes.

## Finding ports

A probe is the connection's own SYN with a short time to live. The cost is the switches' limit on answers, which
Linux sets at one a second for each address that asks. Figures are from `benchmarks.learning`, with one route in use
between each two hosts.

| Choice | Other option | What it gained by itself |
|---|---|---|
| Ask the last switch too, when it answers from the link's own address | Only the spine | A port of 256 hosts has 34 switches to ask in place of 4 |
| Routes in use, both ways, before any spare | All routes forwards, then the ways back (e788ddf) | 99% of those in use mirrored after 60 s on 32 hosts; now after 18 s |
| A queue at the peer for each urgency | One queue | 48 hosts on 4 spines stuck at 37% mirrored behind questions about spares; now 99% after 75 s |
| Keep every traced port, whichever path it takes | Search for one route at a time | The spares come free, and serve as the checks for a rehash |

The checks for a rehash go through the spare ports in turn. Drawn at random, they could long miss the one spare of few that had moved.
Seconds until six simulated hosts had relearned every route, on 200 seeds:

| Spares are checked | Checks on a suspicion | Median | Worst |
|---|---|---|---|
| At random | 4 | 50 | 360 |
| At random | 10 | 40 | 210 |
| **In turn** | **4** | 40 | 120 |
| In turn | 10 | 40 | 100 |

Not built:

- **Inferring the hash.** Many switches use a CRC, which is linear, so a few probes would give every port. Linux uses a keyed
  hash with no such structure, and nothing here could test the other kind.
- **Tracing a live connection.** Linux reports who answered only to a socket that is still connecting.
- **Keeping the answers with the controllers.** They are of use only to the host that found them, and a file costs no API.

Wrong guesses:

- A refused connection was taken to mean a dead agent, as on static routes. But a port that is used twice can be refused by a live
  peer that remembers the first attempt, and one step failed so. Now a fresh port must be refused too.
- A port that was right only forwards seemed good enough to hold a lane to. After a cut, half of a leaf's acknowledgements
  were lost on lanes whose own links were healthy; ports were rated as low as 4%, and steps stayed at 1.4 to 1.6. Now a lane counts
  as blind until it is mirrored.

## Blind lanes

[Fans](fans.md) have since replaced the redialling of this section, and only small clusters still learn all their routes.

`python -m tests.simulation.hashing blind 1`, on the loop as it was at e788ddf: 32 hosts, healthy, steps after the first.

| Coordinator | Sender redials | Ratio |
|---|---|---|
| Takes each lane at its word | By queue length, and on a stall | 1.20 to 1.29 |
| Bundles, at the usual round | The same | 1.23 to 1.42 |
| Bundles, rounds 3 times as long | The same | 1.12 to 1.26 |
| The same, each pair spread over 8 connections | On a stall | 1.10 to 1.18 |
| **Bundles, rounds 3 times as long** | **On a stall** | **1.07 to 1.13** |
| Bundles, rounds 5 times as long | On a stall | 1.12 to 1.16 |

I expected the bundles alone to do it. They made it worse: a bundle's delays have two modes, and an estimator that reads a rate from a change
of delay saw rates from 43% to 200%. Longer rounds average the modes. I also expected redialling in proportion to the queue to balance a
bundle. It is integral control of an integrator, and it rings; e788ddf has it. More connections halve the imbalance, but cost more
in handshakes than that gains.

Once the estimator had been retuned, the rule for redialling mattered most. The same command, steps after the first; with a link at 25%, from the
fourth after the fault.

| A lane is dialled again | Healthy | A link at 25% | After a cut link heals |
|---|---|---|---|
| When a round overdue (8846c76) | 1.14 to 1.32 | 1.28 to 1.52 | |
| When two rounds overdue | 1.12 | 1.24 to 1.41 | |
| By chance, as the fourth power of its lateness over three rounds | 1.05 to 1.06 | 1.08 to 1.21 | 1.34 or more, for good |
| The same, and 4% a round through any slow bundle | | 1.25 to 1.42 | 1.14 in 2 steps |
| **The same, and 3% a round through a halved bundle, 0.3% elsewhere** | 1.05 to 1.10 | 1.07 to 1.44 | 1.10 in 5 steps |

Exploring costs most where a link is slow and not dead: its empty queue wins the race. Without it a healed link is never used again.

On 16 hosts a bundle has only 24 lanes, and steps stayed at 1.30 when healthy and 1.44 with a slow link. Shorter rounds made that 1.5 to 2.2, and longer ones
changed nothing. Four connections a path gave 1.15 to 1.20 healthy, and 1.14 to 1.8 with the slow link, so small groups get them. That case is still poor.

Not built: learning which lanes share a link from how their delays move together. It would make silent switches as good as the others after some
steps, but the first steps would still need all of the above.

## A slow bundle, under the present estimator

A bundle with a slow link has no one rate: it gains as late lanes leave that link, and they leave only while it is pressed. The estimator
waited for proof before a fall, and then probes raised it by a few percent a step. Sixteen simulated hosts, seven seeds, with a link at 25%:

| Change, each on top of the last | Median of the seeds | Worst |
|---|---|---|
| None | 1.38 | 1.63 |
| A first fall needs half the proof | 1.35 | 1.36 |
| **A quarter of it, and a slow bundle with no queue rises by 4% a round** | 1.26 | 1.31 |
| The same at 10% a round | 1.33 | 1.48 |

## Hosts that are short of processor time

The first run of 256 hosts with real bytes failed its steps, on 32 cores where static routes need 14. Each host probed 50 times a second. That made
frames late, each late lane raced from four ports, and senders then searched for ways round links that were well.

128 hosts on 8 cores, at slowdown 2,000, with no route known at first and an uplink at 25% from step 4. One run each:

| Steering | First step | Median | Worst later | Agents' cores |
|---|---|---|---|---|
| Probes fall to 5 a second as timers run late (51a90a2) | 2.64 | 1.57 | 2.45 | 5.8 |
| **To 2 a second, at once, and races and optional moves wait too** | 1.85 | 1.21 | 1.72 | 5.2 |
| Static routes, for comparison | 1.40 | 1.07 | 1.10 | 1.3 |

Counting the blind lanes also took 15% of an agent's Python, in finding each lane's search again from its addresses. It is cached in both rows.
The profile that is left is flat. Probes still take whatever processor time is spare, which costs nothing on a host of its own.

## Addresses, and blind connections

Switches forward by destination, so the paths to a last switch come in **classes**. A class is a tree:
one next link for each switch. The first classes cover the paths of fewest hops, and the rest are detours.
The verifier refuses a route that no class offers.

Each switch with hosts owns a block of addresses, and a host has one address for each class on each port:

```
address = the switch's block + class x ports (rounded up to a power of two) + port
```

| Part of the route | Chosen by | Installed as |
|---|---|---|
| First port | The source address | A rule on the host: from this block, use this port's table |
| Path between switches | The destination's block and class | One prefix a class on each switch |
| Last port | The destination's lowest bits | Host routes on the last switch |
| The way back | The source's class, which retraces the way there | The same prefixes |

So a bad link affects only the routes that cross it. On a one-way link, acknowledgements use the other direction, which
must exist physically. Each end of each link has one more address, for next hops and host-to-host routes.

A block has room for 256 classes, so a fabric takes 256 to 512 addresses a port: a little over a /15 for 256 servers with two
ports. With ECMP or a single switch there is one class.

| A port's address is | When |
|---|---|
| The one that its agent registered | The host has one port |
| The link's `from_address` or `to_address` | The topology gives it. The host must send from that address by that port |
| From the plan above, with one class | The controllers have an `--address-base`. `routes` prints the hosts' rules, and multipath routes for Linux switches |

A host sends at most 50 probes a second, within Linux's default limits on answers. It tries source ports 61,000 to 65,535, keeps what
it learns in its `--cache` folder, and checks a known port every 4 s in case the hash has changed.

A switch may answer from the incoming port, the outgoing one, or a single address. Only the first tells parallel links apart,
and it is [quickest to learn](earlier-figures.md#learning-routes).

Addresses are matched to switches by the address plan, or by the topology's `from_address`, `to_address` and `address`,
which `survey` writes. Others are matched in order, the lowest to the topology's first, and links may then be reported under
each other's names.

Tiers that share a hash seed leave some links unused, and are named too.

While many connections are blind, the links among which a hash chooses are measured and paced as one, so `status` shows a slow
one as a loss that they all share. A connection whose frames are overdue is dialled again from several ports, and the first
handshake wins; a few others race too, to find links that have healed. A host that is short of processor time puts such races off.
An unanswered datagram is repeated from another source port.

Where switches ignore ports, no new connection changes a route. Late frames then go by another host of the group on the receiver's
switch, whose address may hash better, if that host's port has room. This [beats a blind sender](earlier-figures.md#real-switches), but not steering.
A dead link there fails steps until the switches stop using it.
