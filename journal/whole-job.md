# A whole job on 2,048 hosts

[Gathering](gathering.md) was measured with scripted hosts, which never became impatient, and steps were simulated with free Python. This is what happened when
the simulator ran the real agents of a training job with their time charged. All figures are simulated single runs, with no route known, on a busy machine.

## A late coordinator stayed late

A job of only 128 hosts took 1.32 to 1.62 of its bound, against 1.13 to 1.16 with free Python, and had five rounds in a step. With 2,048 hosts, the first round came after 1.2 s.

| Cause | Change |
|---|---|
| After two unanswered reports a host sent a volley of scouts, sized for its own group of 8. The coordinator relays each | A host whose reports go to a gatherer does not doubt its own line. Patience also follows how long answers take |
| It also gave up its gatherer, and 2,048 direct reports take 0.3 s | A gatherer that has two reports and no bulletin sends a receipt, for up to 0.6 s |
| Hosts with no advice yet repeated their reports faster than those were read | They back off to 0.5 s |
| A round's length came from a model of a faster processor | It is at least 2.5 times the lesser of the last two rounds' own work |
| A first, direct round made the next one 355 ms long | Only hosts that keep coming directly count as direct |
| All 384 roots sent the controllers' beliefs at once | They take turns over eight rounds, and a repeat is dropped |

These were measured only together: 128 hosts then took 1.19 to 1.23. A host cannot tell a dead gatherer from a late coordinator by itself. Backing off in both cases
would have needed no message, but a lost gatherer would then cost its hosts a step's advice.

## Healthy links rated slow, or dead

An earlier run had a first step of 6.2, and some 1,800 links reported slow. These had separate causes.

- The job was not submitted. On 128 hosts, no frame left for 0.77 s of a first step of 1.27, whose bound was 0.28, while the groups were planned. Submitted, it took 1.14.
- The controllers hear of each link of a bundle, and a pod's has 128. So that was about 14 estimates. A blind bundle that is kept full is rated at 0.85 to 0.92, which is not cured.

With 2,048 hosts, 27 healthy ports were also taken for dead. A gatherer passes on only the counts of the links that its last bulletin named. The coordinator took
a newly watched link's missing count for silence, and one round of 80 ms is enough for a death. A digest now says which round it answers, and a link that
a sampled frame crossed is not silent. On 256 hosts with six times the processor time, four rounds had had a dead link, and then none did.

## What is left

One worn host's ports set the bound of `pods-training`. A first step with next to no advice took 1.045, and the next 1.018, so the coordinator's task is mostly to do no harm.
On a part of 256 hosts with rounds of 50 ms, those ports stayed full, and still half of the steps took 1.18 to 1.23. The plan of the gradients passed 240 MB
through that host, which costs nothing until its experts are popular. Once the planner spared it, steps took 1.03 to 1.05.

A round of 2,048 hosts with a wide group is about 45 ms of work, and no line is over a twentieth of that. So the coordinator keeps to half a core only by making rounds
of about 125 ms. To have both, the estimators would have to skip the links that are in no doubt, or be written in C.

## Sockets for a wide group

Each peer had eight spare routes. With no route known, they came to four pairs of ports, and each pair's fan grew to four connections. A wide group's links each
carry thousands of pairs, so it needs far less choice. On 128 hosts in four pods, with free Python:

| Routes a peer; working connections a route | Dials in the first step; in the third | Two healthy steps | A spine dies; the next step |
|---|---|---|---|
| 8; 4 | 87,580; 4,576 | 1.13, 1.13 | 1.17; 1.16 |
| 2; 2 | 27,796; 477 | 1.16, 1.17 | 1.18; 1.19 |
| **2; 1** | 1,278; 79 | 1.22, 1.14 | 1.18; 1.15 |

Those dials are beside the ones in `connect()`. Healthy steps may lose a few percent. But with time charged, the old design's dials left `pods-256` with no round
for 0.18 s of its first step. A host now keeps four sockets a peer where it had about nine, and gains more only for connections that are silent.

Wide groups are still far from their bounds. With time charged, 512 hosts in four pods, at a quarter of the rates and 32 MiB a rank, took 1.57 in their first step, and then 1.34 and 1.32.

- The first step opens at the plan's speed, which blind connections cannot keep. Its losses made 513,000 fans dial another connection, and a usual agent's Python took 0.3 s.
- A healthy leaf's uplinks were rated at 0.54, and deals then overfilled the rack's other leaf. I guessed that windows at the pod's uplinks held its frames back, and let a bundle with room
  fall only if it delivered under three quarters of its offer. It still fell to 0.67, and steps took 1.57, 1.31 and 1.22. That was not kept.
- When a spine died, all data had come at 1.30, but the step committed at 1.81. I did not find out why. The next took 1.40.

`pods-1024` was stopped about half way through its first step, after 25 minutes of processor time. Its first round of advice had come after 0.22 s.
