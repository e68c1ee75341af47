# A coordinator for 2,048 hosts

## The problem

The coordinator ran Python for every host's report and every flow, and array operations over every link of the cluster. The simulator charged no processor
time, which hid that. Once it did, the coordinator of `larchmont` was busy for 584 ms of a step of 574, and that step took 1.42 of its bound where free Python
gave 1.03. Its rounds were 171 ms at 1,024 hosts, and its windows took 110 MB in a cluster of 3,072.

## The options

| Option | Verdict |
|---|---|
| A coordinator for each pod | Not built. A wide group's flows cross all pods, so the pods would have to agree on every speed |
| A gatherer sums its hosts into one report | Not built. When hosts change gatherers, their loads count twice or not at all, and the pace is out by that much |
| The controllers name the gatherers | Not built. Every change would revise 400 groups' orders, and a dead gatherer would last as long as a heartbeat |
| **Gatherers turn reports into tables with a row for each host, and the coordinator names them** | Chosen. The coordinator's state is the same by whichever way a report comes, and it names only hosts that it has just heard |

A host that gets no answer to two reports sends the next directly. In the scripted test every gatherer dies at once, and no host waits five rounds for advice.

## What each change gained

`python -m benchmarks.coordinating` has the real coordinator and gatherers, and 2,048 scripted hosts in 385 groups. These are single runs on a machine whose
other cores were all busy, where equal runs differed by a third. Rows with a star ran under a profiler, which adds about 40%.

| Change, each on top of the last | Coordinator's share of a core | Round, ms |
|---|---|---|
| Gatherers, and all flows in one table | 174%* | 48 |
| Only the bundles above its own hosts (9,300 for 28,672 links), and flows take turns at telling what dealing has moved (0.2 MB a round for 2.7) | 96% to 108% | 40 |
| Compressed digests, 4,096 delays a round for 6,144, and longer rounds | 72% to 84% | 44 |

The script also changed between the first two rows: it had moved bytes on every port, which hosts report only for full links, and some of its steps ended early.
The busiest gatherer took 15% of a core. The coordinator holds 13 MB, since a link has a window only while it is counted.
In the simulator, `larchmont`'s coordinator now takes 114 to 131 ms a step, and steps take 1.06 to 1.07.

The aim was half a core, which is missed here, and no idle machine was measured. No one place is left to gain from: the estimators take about 30%, speeds and advice 30%, and datagrams a quarter. The first round of a new coordinator is
still direct, and the next is then 0.2 s away.

Max-min shares used one pass for each link that filled. A pass now stops every link whose flows meet no fuller one, and ten passes are the most.

## Checking it

The old coordinator ran beside the new on the same reports, and their advice was compared. That found a seat dated by its digest and not by its report, so that
a silent host counted for a round longer. Afterwards three scenarios on six courses each had the same outcomes under both.
The first simulation of 2,048 hosts found a second fault, which every test had missed since its coordinator was one of the first hosts: its own ports were looked
up by the fabric's numbers.

Four more bytes of advice also turned up an old fault, on 2 of 16 courses of a test with two pauses. A host that wakes overfills its port, TCP backs off on
all three connections that had hailed it, and later hails waited behind those. Each such hail now has a new connection, and all 16 pass.

## A group's root

`python -m benchmarks.commit` gives a root 5.7 ms a step at 256 hosts, and 21 ms at 1,024. So its messages are not gathered.

## Exchanging inside the rack first

A host of a wide group has about four connections to each peer and as many from it, or 8,800 at 1,024 hosts. In the trial (38f54638), a frame for another rack
first goes to the neighbour that has its receiver's place. Simulated, with one seed:

| | Connections made in two steps | Second step over the bound |
|---|---|---|
| 64 hosts on static routes, direct | 11,664 | 1.028 |
| The same, by way of the rack | 5,825 | 1.038 |
| 256 hosts on three tiers of ECMP, direct | 610,952 | 1.097 |
| The same, by way of the rack | 304,229 | 3.26 |

The trial is not quite fair. Its plan knew nothing of the relays, and only a path's first leg has a fan, so the trunks were left to the hash.

Frames go directly. A connection is paid for once, and for a submitted job that is partly in `connect()`. Relaying costs a second pass over nearly every byte in every
step, which the simulator does not charge, and a slow host then holds up its whole rack's frames.
