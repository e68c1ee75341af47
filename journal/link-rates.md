# A link's rate

## The problem

The first loop took a link's rate from how its queue moved. At real speed a queue is full within one frame's round trip and then stands
still, and senders' reflexes hide most of it. Reports also listed every path, so their cost grew with the cluster.

## The options

A report now has a row for each link, and 24 sampled frames. Blame comes from the samples. For the rate we built three estimators.

| Estimator | Result |
|---|---|
| The spread of the exit times of acknowledged frames (14cc46a) | It blamed up to 24 healthy links, since acknowledgements come in bunches |
| Acknowledged bytes against their mean exit time (184de86) | Right at real speed. On slow links, acknowledgements wait for several rounds in the other direction's queue, so a window's frames are no interval: a link at 25% read 6% and 40%, and a healthy one 180% |
| The same, with a margin for that wait and a plain count beside it (173102f) | Fewer wrong verdicts, but late, and three more constants |
| **Bytes sent, at the time when the acknowledged frames left** (6cd0978) | It needs no acknowledgement to be prompt, or even to come. One fewer constant than that |

## What else was wrong

Each was found in a trace of one scenario.

| Symptom | Cause | Rule now |
|---|---|---|
| Windows kept starting again | A late report put a flow's time back, so it seemed to have ended | Lost reports are told from late ones by a serial number |
| One of four jobs was given the whole spine | The others' reports were waiting in its queue | A flow lasts for twice the longest such wait |
| Healthy links died as a step ended | Old blame, and then no frames | Silence counts only in rounds with fresh blame |
| A slow host's ports were found seconds late | Its reports were late, so it passed for stalled | Only its overdue frames are discounted |
| A probe grew to 1.4 times a link's rate | It passed for want of a queue, which windows prevented | A probe passes only once it has crossed |
| Noise was 50 ms, and hid the queues | Every path of a small group had a queue | Noise is at most 3 ms |

## What real machines showed

The estimator above was right in the simulator and wrong on real agents, in three ways.

| Symptom | Cause | Rule now |
|---|---|---|
| On 128 worn hosts, dozens of healthy links fell in the first step, and steps took 1.10 to 1.16 | A frame counted as sent when it was launched, though its connection was not yet up | It counts once it is written: 1.045 to 1.047, where e205f21 settles at 1.05 |
| Links read 0.1 to 0.5 of their rates | Two coordinators each heard some of the hosts | Only a whole count can lower an estimate |
| A port at 20% was cleared three times in 20 s | A token bucket lets a frame or two through at once, so an underused link looks quick | Quick frames need rounds of trust, and four times as many after each relapse |

## A slump

At 256 real agents the same estimator took 1.13 to 1.20 where e205f21 took 1.05. In the first step, while 65,000 connections are made, every frame is
200 ms late. Some 200 links then fell to a fifth, and their probes took five steps and more to raise them. Our first guess was that hosts were stalled, and
a longer pause after a stall changed nothing: their stalls were under 10 ms. What tells this from slow links is the number of them. So twenty falls within four
rounds are undone, once in 30 s. The worn cluster went from 1.19 to 1.055, and on a noisier machine from 1.42 to 1.06. The price is that a whole switch that slows is believed up to 4 s later.

## Links that no pace fills

A throughput needs a busy link. A link that frames have left, or that only short steps use, is never busy. We first probed such links
all the time. That kept frames off the plan's paths, and cost 5% of every step. Now single frames answer for them (`crossings.py`), and a probe
runs only where frames wait elsewhere too, or where the link is a large part of the bottleneck.

With every rate in the file a quarter of the truth, each link had to be found by its own probe, and only the bottleneck can be
probed. Now links that were never strained follow those that proved faster. Simulated at slowdown 1000, too low, too high and mixed
went from 1.21, 1.18 and 1.30 to 1.08, 1.09 and 1.11.

These rules lost. The second and third are in 8e45a07:

| Rule | Why it lost |
|---|---|
| Keep a queue of the median frame's wait; drain by the reports' lag | No gain over a fixed number of frames |
| Fall only part of the way to a measured rate | The struck step grew, and later ones gained nothing |
| Fail a probe by the least delay | One lucky frame hides a growing queue |
| One timer of distrust for all links | One noisy link stopped the healing of all |
| The same margin for large falls as for small | More healthy links were blamed |

## Some tests are draws

The older scenarios of `tests/simulation` (`repair`, `spine`, `hashing`) have limits within a few percent of what the loop does, on one seed. We ran
them on ten: the medians lie at or under the limits, and up to half of the seeds above. So any change to the loop draws again, and a
constant that makes them pass is not thereby right. A version with a wider limit for the worst seed was less strict, so they stay as they are.
`LEAD_SPENT` went from 0.5 to about 0.3 after seven seeds showed a gain: a lone step's worst fell from 1.17 to 1.14, and no healthy link
was blamed, where half the seeds had blamed some. Its second digit was chosen among equals, so that the tests' seed passes. `tests/simulated/test_scenarios.py` has wider limits and ten seeds.

Later all 26 of those tests passed on each of ten seeds. But a change to a datagram's size can matter more than the seed.
One such change showed [a real fault](bugs/healthy-port-blamed.md). The ten seeds were run before that was mended.

## A slow port in a small group

`why` named a healthy port in one run of a test in seven. On a simulated star of 4 to 16 hosts with one port at 20%, the same happened in most
runs. No earlier scenario had a single bottleneck that all hosts wait for. The trials below are simulated at slowdown 1000, on 4 to 10 seeds each.
A figure is the mean over seeds of a run's worst step, and each row includes those above it.

| Cause | Rule now | What it gained |
|---|---|---|
| A host's last frames all cross the slow link, so its own port has only late frames too | Blame goes to the link that removes most of the squared delays: its frames times their delay squared | Links blamed in 10 runs of 8 hosts: 22 to 0 |
| A drained link no longer counted as full, so rounds fell to 10 ms, less than one of its frames | A round lasts four frames at the rate that full links have | Later steps of 8 hosts: 1.16 to 1.06 |
| Frames of one burst have one time, and the regression read a link at 10% as 1% | A plain count limits how far a rate falls | `relay-slow-64`, later steps: 1.57 to 1.38, with no margin for the count |
| After a step's timetable, `Late` rated every port behind the slow one | A frame that crossed a known slow link accuses no other | Blamed in 8 runs of 16 hosts: 34 to 0 |
| Probes of 90% began on links that had a queue of 13 frames | A link with a queue of its own is not probed | Not measured alone |
| A drain of 90% rang, since its news is a queue's time old | The queue's time is added to the drain's | Four jobs that open at full speed: 1.17 to 1.11 |
| A port at 5% was offered three times its rate for 2 s, until it was rated | A link with a long queue counts as full | That step: 2.35 to 1.15 |
| Reports that later ones had overtaken counted as lost, and restarted every window | Their counts are used | That port reads 5.1 to 7.0%, not 8.1 to 10.1% |
| Short frames and a bucket's bursts raised a link at 25% to 40 or 50% | A full link needs frames of under 30% of its time, not 70% | `uplink-quarter-64`, later steps: 1.13 to 1.08 |
| A small wrong rise counted as a relapse, after which no frame could clear the link | Only a cleared link relapses, and one whose frames look quick is offered twice its rate | The healing step of 16 hosts: 1.54 to 1.17 |

These lost:

| Rule | Why it lost |
|---|---|
| The gentler drain for dealing too | A slow uplink's queue grew until the step ended, and that step took 1.4, not 1.1 |
| The quick drain for all dealing | Jobs that open together took 1.20, as frames chased every passing queue |
| Counting a link with a long queue as full even once it is rated | Its weight wound down to nothing, and a relay's next step took 1.73, not 1.55 |
| Giving somewhat quick frames a fifth of the weight, or asking for six in a row | No gain in the estimates, and slower healing |

Our first guess at the false blame was the stalls of a busy machine, since the test failed only under load. The simulator showed it with no stall at all.

With real bytes, in turn with e205f21, three runs each of 13 steps on 32 cores:

| Case | Commit | p50 | Hit | Settled |
|---|---|---|---|---|
| `uplink-quarter-64` | e205f21 | 1.08 to 1.09 | 1.26 to 1.42 | 1.10 to 1.14 |
| | fe57473 | 1.06 to 1.09 | 1.22 to 1.31 | 1.09 to 1.17 |
| `relay-slow-64` | e205f21 | 1.28 to 1.47 | 2.13 to 2.32 | 1.41 to 2.64 |
| | fe57473 | 1.13 to 1.21 | 1.75 to 2.08 | 1.25 to 1.34 |

The last three rules were each added because one seed of a scenario failed, and were not measured more widely: a probed path's weight starts at 1,
a link is likelier to be slow if its other direction is, and `HEALED` is 0.5, not 0.55. Each has a reason in its trace, but the scenarios are still draws.

## What is still weak

On slowed links with a few frames a round, a link at 25% may first read 22% or 29%. On separate machines a port at 20% read 9 to 14%: the
acknowledgements of its other direction wait in its queue, and single connections stay in TCP's back-off for seconds.

A slow port on shallow links is sometimes cleared by a bucket's burst, and that step takes 1.2 to 1.5. The first probe above the file's rate overfills a
shallow queue, so a group's first step drops packets. A reduce-scatter alone at real speed gets healthy links rated slow ([first steps](first-steps.md)).
