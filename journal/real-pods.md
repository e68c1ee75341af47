# Three hashed tiers, with real bytes

## The problem

`small-pods` has 48 hosts on three tiers. It loses a core switch, a spine and a leaf, and then an uplink falls to a quarter. The simulator gave its worst step 1.75 times the bound,
and [real bytes gave 2.9](parallel-links.md#with-real-bytes). We traced real steps: every link's bytes and queue each 80 ms, the coordinator's state in each round, and each host's reports.
The simulator then traced single frames. Figures are times over the bound. Unless they are called real, they are simulated, with one to four seeds. A struck step varies by 0.15 from seed to seed.

## Why the simulator was too kind

It charges no processor time, so advice is never late. On real cores a third of all reports left before the last one's advice had come. Each took its way for lost, and sent ten scouts through the coordinator.
In five seconds the coordinator relayed 6,000 datagrams, and ended 19 rounds of 38. Hosts then gave up on it. Now a line waits for twice the longest recent answer, and first tries only other ports.
By itself that took healthy real steps from 6.4 busy cores to 5.0, but the leaf's step only from 2.3 to 2.2. The other faults showed in the simulator too, once we looked at links and frames.

## What the traces showed

| Seen | Rule | Gain |
|---|---|---|
| Frames waited 2.5 s for pings behind a dead leaf, unseen by Python. Others sat for a second on a dead connection | A late frame races pings on the other connections. Held frames count as overdue. After a death, pings go six trips ahead | A spine's death 1.62 to 1.36, and a leaf's 1.52 to 1.37 |
| Links were even, but the slow racks' hosts ended 0.5 s late, held back by windows | A window allows for six times the queue elsewhere | Healthy 1.25 to 1.20 |
| Pings were 30% of all packets | They go ahead of only a fan's first frame in a step, unless there is trouble | Healthy 1.19 to 1.17. Nothing, until the windows were mended |
| Reports and advice took about 3% of a core link | They are summed and compressed at any size | Healthy 1.20 to 1.17, along with fewer needless races |
| Each late frame blamed the core, which lies on most paths | Delays are divided among links (`queues.py`). A bundle that swallows frames is soon dead, and one with a few stuck frames is not | Not measured apart from the next |
| Resends went round the links that their paths only named | They ignore slow bundles, and take other ports than dead ones | With the last, a slow uplink's step 1.70 to 1.50 |
| TCP's repeats alone could fill a slow link | A connection that its last frame has left is reset | Went in with those two |
| Frames that had waited for windows fed the slow link from stale pings | A connection with twice the least delay and 12 frames gets none. A fan's waits follow its own last trip | 128 hosts, struck step: 1.53 to 1.33 |
| A step's last frames left one at a time | Two more frames in each window, once all are due | The same step: 1.33 to 1.26 |
| Near peers set the patience for far ones | Trips are kept by length of path | Two sites: 9,400 resends to 2,900 |
| A step waited 0.9 s for a crawling port while its other ports idled | Such a port counts as dead for the step's end | Eight hosts on rails: 1.0 to 1.74 on six seeds, and now 0.98 to 1.02 on eight |
| Connections that were still backed off on a healed trunk got a healthy port rated at 17% | Their frames accuse only that trunk | That one case |
| A slow cable's directions were told at 25% and 29%, and then corrected | Both are told at the lower, and a few quick frames raise one only to the other | Three courses of five now tell it once. The other two still tell it twice |

## What lost

| Design | Result |
|---|---|
| The coordinator tells all hosts to ping when a bundle has overdue frames | Healthy bundles have those too. Healthy steps took 1.27, with over twice the packets |
| Races on shallow links | A late frame there is mostly one that TCP is repairing. 128 hosts resent 5,000 frames a step |
| Judging a race by the rival's delay one way | It misses the queue on the way back, and gained nothing |
| A slow bundle rising by 1.5% a round in place of 4%, or falling no lower than 80% | Means of 1.27 and 1.29 against 1.28 |
| Other gains and bands for the weights | Eight settings all gave 1.23 to 1.26, while the windows were at fault |
| Holding a flapping link out unless its parallels are full, and halving the wait for its next death (9ae2aa82) | Nothing: steps with flaps take at most 1.15 on rails and 1.20 on pods, with it or without |
| Tracing each path forwards only, for its fan's first connection (b56056b3) | See below |

**Tracing.** Before building it, we let the simulator grant every such trace at once and for nothing. Healthy steps went from 1.18 to 1.13 on pods, and from 1.09 to 1.07 on 64 hosts.
Steps beside a dead switch or a slow uplink gained nothing. So the real search was not built. Static routes show the most that any tracing could give: a median of 1.16 and a worst step
of 1.60 with real bytes, on a shortened timeline where fans took 1.22 and 1.69.

## With real bytes

Whole workloads with random payloads, one run each, on 8 cores of a machine whose other cores were busy. The earlier figures are [from an idle machine](parallel-links.md#with-real-bytes), so the two did not alternate.

| Workload | Commit | Median | Worst | First step | Before |
|---|---|---|---|---|---|
| `small-pods`, while it was traced | b705e847 | 1.184 | 1.66 | 1.33 | 1.25 to 1.28, 2.9 and 1.5 |
| `small-pods`, with tests on its cores until step 15 | 68dc7581 | 1.190 | 1.54 | 1.36 | The same |
| `small-rails` | 1619a7bb | 1.105 | 1.32 | 1.56 | 1.11, 1.5 and 1.6 to 2.1 |

In the two runs of pods, the step in which the core switch died took 1.38 and 1.22, the spine 1.43 and 1.36, and the leaf 1.21 and 1.32. The slow uplink's was the worst. Returns took 1.25 to 1.42.
On rails, tests filled the same cores from step 43 on. The worst step before that took 1.24. The first step's links stay idle for 0.7 to 1.1 s, probably for want of plans.

These ran at 4df3eb18 on 32 cores of their own, by `python -m benchmarks.real_bytes CASE --warm-up-s 0`. The figures of 0.4.0 are from an earlier sitting.

| Case | Median | Worst | First step | 0.4.0 |
|---|---|---|---|---|
| `ecmp-degraded-256 --racks 8 --steps 10`, twice | 1.157, 1.126 | 1.27, 1.37 | 1.18, 1.18 | 1.20 to 1.24, 1.43 to 1.59, and 1.4 |
| `ecmp-degraded-256 --steps 8` | 1.293 | 2.78 | 1.57 | Not run so |
| `ecmp-cut-256 --steps 8` | Cut short | | Failed twice | Not run so |

On 256 hosts, settled healthy steps took 1.12 and the struck one 1.29. But two of the next three took 2.1 and 2.8. The run kept 25 cores busy, and TCP repeated 130,000 packets a step, though queues dropped 200.
During the last run the machine's host withheld a quarter of all processor time. Its first step then failed twice after 28 s, naming the root as silent, and passed at the third try.
Neither was diagnosed then. We guessed that hosts which are short of processor time take lateness for dead connections, and dial more. [Later counts](leaf-doubts.md) bore that out for a cut.

## What is left

- A slow uplink in a small bundle is the worst case. Each host must lose a frame to it before it learns, and the copies fill the other links. The bundle's estimate then swings between 0.6 and 1, for a true 0.75.
- A healthy step of `small-pods` spends about 0.07 on flight and commit, and its busiest links carry 1.07 times the bound's bytes. Static routes do little better.
- On wide groups over shallow links, a healthy leaf's bundle can be rated at two thirds while the pod's uplinks are the full ones.
- Large clusters still learn no routes, and a drain there takes minutes to hold.
