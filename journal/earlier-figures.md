# Earlier figures

This was the page of figures until release 0.5.0. [Today's page](../docs/benchmarks.md) has only what was measured again on one final commit,
so the cases that were not repeated stand only here. They come from many commits, which each section or [a list](figures.md) names.

Processes on shaped links stand in for accelerators. A ratio is a time over the lower bound;
[bench.md](../docs/bench.md) says how a step is timed. Every byte of every real step below was checked, and none was
wrong; simulated steps carry none. **Bold** marks a missed target.

Unless a table says otherwise, figures are of release 0.3.0: from commit c76ca06, or from just before it, or from [earlier commits](figures.md) where marked †. Each section gives its
machine: one of 32 cores (AMD EPYC), otherwise idle, or a virtual one of 8. Most figures are from one short run. With under 100 steps, the p99 is the worst step.

Commands are modules of `benchmarks/`, run in the checkout with `python -m`. For example,
`python -m benchmarks.clusters DIR` writes the named workloads.

## What the fixes of 0.4 cost

Commits 4ff020d (0.3.0) and 67d6e63 (f5a62e1 for the last row), in turn and three times each, on a shared machine of 32 cores. Each cell is the median run, with the range.

| Measure | Command | 0.3.0 | 0.4.0 |
|---|---|---|---|
| The main job: p50 over the bound | `real_bytes larchmont --steps 6` | 1.11 (1.08 to 1.14) | 1.14 (1.09 to 1.16) |
| Its worst step | The same | 1.26 (1.26 to 1.27) | 1.28 (1.24 to 1.32) |
| A PyTorch all-to-all of 4 KiB on 8 hosts, ms | `unshaped 4KiB --hosts 8` | 1.75 (1.73 to 2.28) | 2.08 (1.88 to 2.13) |
| A rank's part of a scalar all-reduce, us | `client_cost --calls 2000` | 59 (59 to 77) | 67 (67 to 90) |
| The same of a PyTorch all-to-all, us | The same | 110 (110 to 112) | 154 (154 to 182) |
| A publish on three controllers, ms | The median of 40 `POST /v1/schedules`, for 4 hosts on the loopback | 34 (33 to 39) | 38 (34 to 39) |

A rank's part of a PyTorch call is slower. The other ranges overlap.

## 0.5 beside 0.4

Real bytes with random payloads, so none of it is packing. Commits e277e9d and 9262a8ae ran in turn on 32 idle cores. The last two cases ran side by side, on 16 each.
Each cell is the range of the runs, and the median and the worst leave out the first step. **Bold** here marks what is slower than in 0.4.0.

| Case | Runs | Release | Median | Worst | First step |
|---|---|---|---|---|---|
| `real_bytes larchmont --steps 5` | 3 | 0.4.0 | 1.08 to 1.14 | 1.21 to 1.25 | 1.54 to 1.97 |
| | | 0.5.0 | 1.05 to 1.06 | 1.06 to 1.07 | 1.11 to 1.12 |
| `real_bytes ecmp-cut-256 --warm-up-s 0 --steps 6` | 2 | 0.4.0 | 1.29 to 1.36 | 1.47 to 1.59 | 1.68 to 1.94 |
| | | 0.5.0 | 1.13 | 1.38 to **1.95** | 1.34 to 1.36 |
| The same of `ecmp-degraded-256` | 1 | 0.4.0 | 1.38 | 1.66 | 1.72 |
| | | 0.5.0 | 1.14 | 1.47 | 1.47 |
| `small-pods`, by `timeweave bench` at slowdown 1,000 | 1 | 0.4.0 | 1.41 | 2.73 | 1.51 |
| | | 0.5.0 | 1.17 | 1.59 | 1.29 |
| The same of `small-sites` | 1 | 0.4.0 | 1.75 | 3.45 | 2.41 |
| | | 0.5.0 | 1.30 | 2.21 | **3.30** |

An agent of `larchmont` takes **101 to 105 MB**, and took 96 to 98. The ECMP cases resend **25,000 to 42,000** packets a step, and resent 8,000 to 13,000.

## Starting a large job

Release 0.5.0 on 32 cores, on the loopback, with three real controllers and TLS. In the table everything is real, with an agent a host and a process a rank,
as in `launching`. The first row is the range of three runs, and every other figure is from one.

| Hosts; ranks | Connected | First step | A good step after a host is killed |
|---|---|---|---|
| 256; 2,048 | 1.2 to 1.6 s | 4.5 to 5.9 s | 4.6 to **5.2 s** |
| 512; 4,096 | 8.3 s | 15.9 s | 11.9 s |

In `crowd`, 4,092 agents and 16,384 ranks are scripted, and four real agents run a small job. The agents start in 30 s. The ranks connect in 2.2 s and reform in **5.8 s**. After the leader is killed, all agents
are heard in 5.4 s and no step fails. An idle leader uses about **20%** of a core.

`service_jobs` has real controllers on 8 cores, and threads that stand in for the groups' roots. Each figure is from one run.

| Case | Seconds | Target |
|---|---|---|
| The 384 groups of `pods-training` start: first slices | 7.3 | 10 |
| A spine dies under it | 3.9 | 5 |
| One all-to-all of 1,024 hosts among 4,096: first slices | 3.0 | 10 |
| After a bad link; after a lost host | 2.1; 2.0 | 3 |

## A lost host

Seconds from the fault to the end of the next good step, in 0.5.0. The last two rows are single runs on four busy cores, and the others are ranges of two or three runs on 32.
A kill just after a job's first step costs 256 hosts **3.4 to 4.2 s**.

| Case | Command | Kill | Freeze | Cut |
|---|---|---|---|---|
| 64 hosts | `losses --silence-s 1` | 0.53 to **1.22** | 1.5 to 1.9 | 1.5 to 2.1 |
| 256 hosts, 2,048 processes | `launching --silence-s 2` | 2.7 | 4.5 | |
| A rack of those | The same | 2.6 to 3.3 | 4.3 | |
| A mixture of experts with FSDP2 and a spare, on 8 hosts | `spares` | 1.9 | 2.8 | 2.9 |
| torchft on Gloo, which drops a data-parallel replica | The same | 1.1 | 1.1 | 1.5 |

## Long links

Single simulated runs of 0.5.0 at real speed, with random payloads and no route known, on 32 hosts in two sites ([method](long-links.md)). After the first step, the median is 1.23
at 5 ms and 1.78 at 20 ms. With real bytes on four hosts and four cores, it is 1.15 over 1 Gb/s and 80 ms, where 0.4.0 takes 1.98. Over 4 Gb/s and 20 ms those cores
fall short, and it is **2.97**, where 0.4.0 takes 2.14.

## The customer's case, simulated

`simulated.table DIR`†: 256 hosts, 1 GiB each, at real speed, on five seeds. [The simulator](../docs/simulator.md) carries no payload and
charges no processor time. Each cell is for `larchmont`, and then worn. All but the first column are worst steps.

| Case | p50 | Struck | Later | On healing | Targets |
|---|---|---|---|---|---|
| Healthy | 1.030; 1.031 | | 1.033; 1.043 | | p50 1.045, p99 1.08 |
| An uplink at 25% | 1.039; 1.043 | 1.05; 1.06 | 1.078; **1.11** | **1.09; 1.13** | 1.15, then 1.08 |
| An uplink cut | 1.039; 1.038 | 0.99; 1.02 | 1.04; 1.05 | **1.10; 1.13** | the same |
| Every old uplink at 90% | 1.035; 1.048 | 1.04; 1.05 | 1.07; 1.079 | **1.11; 1.11** | the same |
| A slow uplink, and queues of 256 KiB | 1.12; 1.10 | 1.11; 1.10 | 1.18; 1.13 | | 1.20 |
| A slow uplink, and 500 us of jitter | 1.09; 1.10 | 1.15; 1.14 | 1.11; 1.15 | | 1.20 |

Healthy links drop 0.027% of packets. A slow or cut uplink is named within two steps, but uplinks at 90% are **not always named**. On the worn
cluster **one** healthy link was blamed in some runs. With an uplink at 25%, the best blind sender takes 3.78 times the bound, and 3.39 on
the worn cluster (two seeds). A step in which a link heals is measured against the healed bound, and pays for the time that it takes to notice.

Churn with skewed counts has a mean of 1.039 and a p99 of 1.086 over 705 steps of 64 hosts (worst 1.20), and 1.046 and 1.081 over 53 steps of 256. The
targets are 1.07 and 1.20, and the runs were stopped before their ends. On 1,024 hosts, one seed took 1.031, against 1.10.
With a slow uplink it took 1.18 and then **1.24**, against 1.20.

## A whole training step

`training_peers` times the traffic of the case [`training`](#a-training-jobs-groups), with no computing, beside [other senders](../docs/bench.md). With real bytes
it has 16 hosts at slowdown 20, on 32 cores. With `--simulated`† it has 256 at real speed, with 128 MiB of tokens and 1 GiB of gradients a rank.
Timeweave must find the slow uplink in its warm-up steps. Milliseconds, median (worst) of five steps:

| Real bytes | Healthy | An uplink at 25% |
|---|---|---|
| Timeweave | 419 (429) | 487 (523) |
| `spray-4` | 442 (558) | 1,648 (1,665) |
| `adaptive` | 582 (599) | 689 (898) |
| `weighted-4`, told the true rates | | 1,187 (1,187) |
| Gloo | 1,433 (1,459) | 1,627 (1,699) |

| Simulated | Healthy | An uplink at 25% |
|---|---|---|
| Timeweave | 431 (480) | 470 (483) |
| `weighted-spray`, told the true rates | as `spray` | 474 (511) |
| `spray` | 440 (504) | 1,714 (1,757) |
| `weighted`, told the true rates | as `ecmp` | 799 (833) |
| `ecmp` | 807 (834) | 2,395 (2,694) |

Timeweave takes 1.11 times the bound with real bytes on healthy links, and 1.05 in the other three cells. All peers but Gloo move the gradients round a ring with no
sums, and owe no commit. The simulated ones are told their best pace, which fills 96% of their busiest link, so a gap of a few percent means nothing.

`real_model --launches 1`†, on 32 cores, also computes: a two-layer Qwen3 mixture of 64 experts, trained by 16 ranks on 8 hosts
at slowdown 100. One of the 16 uplinks has a quarter of its rate, as the topology says. Timeweave moves tokens by `dispatch`
and `combine`, and Gloo by all-to-alls; their losses agree. Seconds a step, over 5 steps of each Gloo and 10 of Timeweave.
Gloo's time depends on how its one launch happens to hash.

| | Median | Worst |
|---|---|---|
| Timeweave | 1.76 | 1.81 |
| Gloo, on switches that weigh routes by their rates | 3.87 | 4.16 |
| Gloo, on switches that hash evenly | 7.49 | 7.54 |

`training_step CASE --steps N`†: only the communication of a larger layout, with 16 ranks in 33 groups and 53 calls a rank. Medians leave out
two steps. Unshaped cases ran on 32 cores, and shaped ones at slowdown 1000 on a virtual machine of 8 cores. Seconds:

| Case | N | Median (worst) | Gloo | Over Gloo (target) | First step over the median (target: 2) | Bound |
|---|---|---|---|---|---|---|
| `unshaped-small` | 42 | 0.053 (0.065) | 0.067 (0.075) | 0.79 (0.8) | **3.2** | |
| `unshaped-large` | 12 | 0.66 (0.70) | 0.56 (0.58) | **1.19** (0.9) | 1.6 | |
| `shaped-small` | 12 | 0.91 (1.41) | 1.32 (1.34) | 0.69 (0.7) | 1.9 | 0.32; 0.52 with two flights a call |
| `shaped-large` | 4 | 24.8 (25.0) | 56.8 (57.1) | 0.44 (0.5) | 1.1 | 20.6 |

- On the loopback there is nothing to plan round. A large step [pays for its copies](memory-traffic.md#staging-copies) to and from
  the agent, and for two checksums.
- The small step needs spare cores: on 8, it takes **1.05** times Gloo's time. Its first one also
  [makes the groups for messages, and compiles each kind of call](first-steps.md#a-training-steps-first).

## Steady steps

`real_bytes CASE --steps N` on 32 cores: an all-to-all among hosts of 8 ranks, after one warm-up step. The ladder's clusters are worn, and each rung divides
the links' real rates by its slowdown.

| Case | Hosts | Slowdown | Runs, steps | p50 | Worst | Targets: p50, p99 | Busy cores | Largest agent, MB |
|---|---|---|---|---|---|---|---|---|
| `ladder-4` | 4 | 1 | 1, 15 | **1.16** | **1.26** | 1.05, 1.10 | 18 | 85 |
| `ladder-16`† | 16 | 10 | 1, 20 | 1.028 | 1.048 | 1.05, 1.10 | 14 | 73 |
| `ladder-64`† | 64 | 100 | 1, 12 | 1.031 | 1.035 | 1.05, 1.10 | 17 | 76 |
| `larchmont` | 256 | 1000 | 3, 8 | **1.054 to 1.104** | **1.22** | 1.035 | **15** | **104** |
| `larchmont-worn` | 256 | 1000 | 3, 8 | **1.056 to 1.059** | **1.18** | 1.04, 1.08 | 15 | 94 |
| `ladder-256`† | 256 | 400 | 1, 12 | 1.051 | **1.68** | 1.10, 1.20 | 25 | **111** |

Unless its job was submitted, a large group's first step also makes its connections, and takes about twice the bound.
When the machine's host withheld processor time, its p50 was 1.13 and 1.20, and its worst step 1.47. `ladder-4` drops about 175 packets a step.
An agent's memory is what it uses beyond its buffers, and its target is 100 MB. The target for `larchmont`'s cores is 10.
`ladder-256` nearly fills the machine, and drops 900 packets a step on average.

## Wrong rates and bad links

`real_bytes CASE --steps N` at slowdown 1000, on 32 hosts, or on 64 where the name says so. Rows with † ran on virtual machines of 8 cores, those of 64 hosts at slowdown 1500.
"Hit" is the worst step just after a change of the links, over the new bound. "Settled" is the worst of the later ones, or of those after the third where the file is wrong.
Semicolons part runs.

| Case | What happens | Steps | p50 | Hit, or first step | Settled | Targets |
|---|---|---|---|---|---|---|
| `told-low`† | The file's rates are a quarter of the true ones | 10 | 1.09; 1.08 | 2.3; 2.4 | **1.12**; 1.096 | 1.10 |
| `told-high`† | They are four times the true ones | 10 | 1.09; 1.11 | 1.6; 1.6 | **1.104; 1.13** | 1.10 |
| `told-mixed`† | They are 0.25 to 4 times | 10 | 1.13; 1.13 | 1.5; 1.3 | **1.14; 1.15** | 1.10 |
| `told-near`, `told-far`† | Its latencies are a tenth; ten times | 10 | 1.05 | 1.15 to 1.22 | 1.047 to 1.054 | 1.10 |
| `tired-uplinks`† | Two uplinks fall to 90% | 10 | 1.054 | | **1.064** | 1.06 |
| `uplink-quarter-64` | An uplink falls to 25% in mid-step, and later heals | 13 | 1.07; 1.06; 1.09 | **1.28; 1.31; 1.22** | **1.12; 1.09; 1.17** | 1.15, then 1.06 |
| `uplink-cut-64`† | The same, but cut | 14 | 1.06; 1.05 | **1.33; 1.31** | 1.058; **1.063** | 1.3, then 1.06 |
| `relay-slow-64` | A relay's ports fall to 10% | 13 | 1.21; 1.15; 1.13 | **2.1; 1.8; 1.8** | **1.25; 1.26; 1.34** | 1.10 |

- On slowed links a bad one carries a frame or two in a round, so it takes about a second to measure. By then a relay holds most of its step's frames.
- `churn`†, where links keep changing, has a mean of **1.072** over 60 steps, against 1.05, and a worst step of 1.14.
- With short queues (`shallow-queues`†) the p50 is **1.103**, against 1.10. With other programs spinning on every core (`busy-machine`†) it is **1.064**,
  against 1.04, and nothing is replanned.

## Other collectives, relays and groups

### A training job's groups

`training` is 32 expert groups of 64 ranks on 256 hosts, half packed and half strided over eight racks, beside a reduce-scatter of the
gradients. Counts are skewed, and new at every step. Ratios are to the joint bound of that step's counts; the targets are a p50 of 1.10 and a p99 of 1.20.

Simulated at real speed†: `real_bytes CASE --write DIR`, and then `simulated DIR/CASE --size 128MiB`. The worst step is always the
first after the warm-up, which opens too fast. The warm-up waits for plans and connections, and its losses get healthy ports rated slow.

| Case | Steps | p50 | Worst | Warm-up | Links reported slow |
|---|---|---|---|---|---|
| `training` | 5 | 1.061 | 1.17 | 4.7 | 40 |
| `training-degraded`: an uplink at 25% | 3 | 1.061 | 1.18 | 4.6 | 88 |
| `training-ecmp` | 5 | 1.061 | **1.21** | 4.4 | 0 |
| `training-ecmp-degraded` | 5 | 1.054 | 1.17 | 4.0 | 72 |

With real bytes, on 32 cores: `real_bytes CASE --slowdown 3000 --steps 3`, and a warm-up of 30 to 45 s for ECMP. `training`'s warm-up step takes 1.47.

| Case | p50 | Worst | Busy cores | Largest agent, MB |
|---|---|---|---|---|
| `training` | **1.107** | 1.116 | 22 | 99 |
| `training-degraded` | 1.097 | 1.104 | 20 | 98 |
| `training-ecmp`†, on a testbed that delayed packets too long | **1.43** | **1.47** | 21 | **105** |
| `training-ecmp-degraded` | **1.36** | **1.53** | 23 | **110** |

### Other cases

`real_bytes CASE --steps N`†, one run each on a virtual machine of 8 cores, at slowdown 1000 unless stated. Where the agents keep those
cores busy, `--slowdown 3000` shows the same case with processor time to spare.

| Case | What it is | Steps | p50 (worst) | Busy cores | At slowdown 3000 | Target p50 |
|---|---|---|---|---|---|---|
| `siblings-2` | 2 all-to-alls at once on the same 32 hosts | 10 | 1.057 (1.06) | 4.0 | | 1.10 |
| `siblings-8` | 8 of them | 10 | 1.092 (1.14) | 4.8 | 1.075 (1.09) | 1.10 |
| `siblings-32` | 32, each on 8 of the hosts | 10 | **1.101** (1.14) | 4.5 |  | 1.10 |
| `training-64` | The training layout on 64 hosts | 6 | **1.24** (1.42) | 7.4 | **1.17** (1.38) | 1.10 |
| `short-all-to-all` | 256 KiB a rank on 32 worn hosts | 20 | 1.080 (1.10) | 2.4 | | 1.10 |
| `short-gather` | An all-gather of 1 MiB a rank on 32 worn hosts | 20 | 1.220 (1.24) | 4.7 | | 1.25 |
| `small-torus` | An all-to-all relayed by 36 worn hosts | 6 | **1.158** (1.31) | 7.3 | **1.158** (1.16) | 1.08 |
| `small-torus-gather` | An all-gather on the same | 6 | **1.153** (1.40) | 6.0 | 1.040 (1.04) | 1.08 |
| `starved-torus` | `small-torus`, four times as large, with buffers of 192 KiB | 2 | **4.54** (4.68) | 7.2 | | 1.20 |
| `annex-gather` | Four of 16 servers lie behind gateways without ranks | 6 | 1.029 (1.03) | 2.5 | | 1.08 |
| `annex-reduce` | A reduce-scatter on the same | 6 | 1.032 (1.04) | 3.0 | | 1.08 |
| `host-tree-gather` | Hosts without ranks stand for all switches; slowdown 300 | 6 | 1.044 (1.05) | 3.7 | | 1.08 |
| `host-tree-reduce` | A reduce-scatter on the same | 6 | 1.056 (1.06) | 4.3 | | 1.08 |
| `tangle-gather` | 4 MiB on 32 hosts, cabled at random; slowdown 300 | 20 | **1.89** (2.14) | 7.4 | 1.117 (1.12) | 1.3 |
| `tangle-reduce` | A reduce-scatter on the same | 20 | **1.94** (2.17) | 7.5 | 1.115 (1.12) | 1.3 |

- In `training-64` the bound lets the gradients avoid each step's busiest receiver, which no fixed schedule can. That alone costs one step 1.33.
- `starved-torus` has frames of 3 KB, which fill the processors. At slowdown 6000 and a quarter of the size it takes **1.44**, and simulated
  **1.67**: [a relay's credit](trees.md#small-relay-buffers) returns only with the acknowledgement.

### Fifty jobs

`shared_spine --racks 16 --jobs 50 --slowdown X shared`: 50 scattered jobs on 256 hosts start each step together.
On 32 cores† at slowdown 2000, over 10 steps, the median job's p50 is 1.054 times the bound for its share, and its p99 1.10. The worst
job's p99 is **1.35**, against a target of 1.12.

## All-gather and reduce-scatter on the ladder

`real_bytes 'gather-[0-9]*' 'reduce-[0-9]*' --steps 8`†, on 32 cores: p50 (worst), against a p50 of 1.10. The last column is from a
virtual machine of 8 cores, with 5 to 8 steps.

| Case | Slowdown | p50 (worst) | Memory's GB/s: needed, reached | Busy cores | Largest agent, MB | At slowdown 8, 150 and 1000 |
|---|---|---|---|---|---|---|
| `gather-4` | 1 | **2.19** (2.39) | 103, 47 | 21 | 78 | 1.062 (1.09) |
| `reduce-4` | 1 | **2.32** (2.58) | 103, 45 | 22 | **196** | 1.081 (1.11) |
| `reduce-4-bfloat16` | 1 | **2.02** (2.43) | 52, 26 | 20 | **227** | 1.014 (1.03) |
| `gather-16` | 10 | **2.10** (3.09) | 91, 43 | 26 | 80 | 1.026 (1.03) |
| `reduce-16` | 10 | **2.14** (2.26) | 91, 43 | 27 | **133** | 1.029 (1.04) |
| `reduce-16-bfloat16` | 10 | **1.65** (1.78) | 45, 27 | 26 | **133** | 1.026 (1.03) |
| `gather-64` | 100 | **1.47** (1.87) | 32, 22 | 23 | 78 | 1.027 (1.04) |
| `reduce-64` | 100 | **1.144** (1.18) | 32, 28 | 24 | 90 | 1.031 (1.03) |
| `reduce-64-bfloat16` | 100 | 1.027 (1.06) | 16, 16 | 23 | 88 | |

All hosts share one machine, and each writes or reads the whole buffer of each of its 8 ranks. The memory column counts only that, and not the frames.
On 8 cores, `memory_speed` reads 87 GB/s, writes 83 and copies 30; it has no figure for 32. With processor and memory to spare, every case that was run meets the target.

## Unshaped hosts

An all-to-all on the loopback†, on 32 cores, in milliseconds. The target is to be no slower than Gloo. `unshaped SIZE... --hosts N` pauses
between its 100 steps (5 at 1 GiB), and gives the median and the p99. `in_a_row` calls PyTorch with no pause, and gives the median of nine batches.

| Hosts | A host | `group.empty` buffers | Plain arrays | PyTorch | Gloo | In a row: PyTorch | Gloo |
|---|---|---|---|---|---|---|---|
| 2 | 4 KiB | **1.23** (2.3) | **1.15** (2.0) | **1.37** (2.1) | 0.72 (7.3) | 0.31 | 0.39 |
| 8 | 4 KiB | **2.31** (3.6) | **2.27** (3.6) | **2.19** (2.9) | 1.63 (6.9) | 0.97 | 1.08 |
| 2 | 1 MiB | **1.85** (3.0) | **1.92** (2.7) | **2.06** (2.9) | 1.19 (7.5) | **1.04** | 0.93 |
| 8 | 1 MiB | **3.87** (5.0) | **4.31** (5.9) | **4.15** (6.4) | 2.23 (5.9) | **2.58** | 1.97 |
| 2 | 16 MiB | 5.0 (7.1) | **6.6** (9.7) | 6.5 (7.9) | 6.5 (11.5) | 5.7 | 10.1 |
| 8 | 16 MiB | **15.1** (18.7) | **18.0** (21.7) | **18.1** (20.7) | 13.3 (15.8) | **17.9** | 16.7 |
| 2 | 1 GiB | 118 (127) | 154 (163) | 150 (188) | 297 (366) | | |
| 8 | 1 GiB | 710 (743) | **983** (1,094) | **1,068** (1,081) | 767 (843) | | |

- After a pause, Python runs with cold caches. On 8 cores a PyTorch call then costs its rank 406 us, and otherwise 80 (`client_cost`, with and without `--cold`).
- An ordinary array's two further copies overlap the step, but an unpaced step has no idle time in which to hide them.

## One agent at real speed

`one_agent CASE`†: one real agent in `larchmont` sends and receives 1 GiB in each of 100 steps, with no slowdown. It has ten of 32 cores, and
255 scripted peers have six. Times are over the 415 ms that its pace allows; the bound is 403 ms.

| Case | p50 | p99 | Targets | Ms to the first byte; after the last | Core-s a GB (target: 1.0) | MB (target: 100) |
|---|---|---|---|---|---|---|
| `member` | 1.008 | 1.012 | 1.03, 1.06 | 1.9; 1.5 | **1.84** | 75 |
| `root` | 1.026 | **1.22** | 1.03, 1.06 | 1.5; 7.5 | **1.76** | 76 |
| `coordinator` | 1.011 | **1.11** | 1.03, 1.06 | 1.6; 3.0 | **1.93** | 84 |
| `plain`: ordinary arrays | 1.029 | 1.10 | p50 1.05 | 9.6; 2.4 | **1.90**, and 0.47 in the ranks | 75 |
| `varying`: new skewed counts | 1.017 | 1.023 | p50 1.05 | 5.5; 1.4 | **1.64** | 78 |
| `member --frame 256KiB --steps 20` | 1.006 | 1.010 | | 1.6; 1.2 | 0.81 | 83 |

Processor time is [mostly the kernel's, for each frame](memory-traffic.md#sending-without-a-copy). The peers, which have no tables and no lock, take
1.4 to 1.6 core-s a GB for the same frames of 64 KiB. Larger frames meet the target, but would overfill queues of 1 MiB.

## A burst of jobs

`service_scale burst`: 400 jobs of 8 scattered hosts among 256, submitted at once. On 32 cores†, all were answered in 3.6 s, against a
target of 5, 190 of them with fallbacks of ratio at most 2.43. All were upgraded by 5.5 s, against 30, to a ratio of at most 1.028. On a virtual machine
of 8 cores those took **8.7** and 13.1 s.

## Experts

`experts CASE` times a [dispatch](../docs/experts.md) with its routing, or with `--combine` a combine: the top 8 of 256 experts, rows of 7 KiB, 8 ranks a host, and
a Zipf skew of 0.6 that is reshuffled at every step. Groups of 64 ranks span two racks, or groups of 256 span four. They fill their racks and step together.
The ratio is to that step's own token bound, and the target for its median is 1.15. The peer emulates DeepEP's rule, one copy a server, over the spraying
sender. Plain is Timeweave's all-to-all with its exchange of counts. Each row is one run of 3 to 8 steps, and its speed-ups rest on 1 to 8.

It gains nothing on the peer inside one rack, and nothing on plain at top 1. With one token a rank, or where processors are the limit, it can lose to plain.

| Real bytes, on 32 cores | Hosts | Slowdown | Median (worst) | Times as fast as the peer (target) | as plain (1.9) |
|---|---|---|---|---|---|
| `two-racks --tokens 48` | 256 | 3,000 | 1.11 (1.13) | 2.25 (1.9) | 2.74 |
| `four-racks --tokens 48` | 256 | 3,000 | 1.11 (1.16) | 1.99 (1.7) | 2.21 |
| `two-racks-degraded`, likewise | 256 | 3,000 | 1.11 (1.14) | | |
| `two-racks --combine`, likewise | 256 | 3,000 | **1.29** (1.35) | | |
| `four-racks --combine`, on a testbed that delayed packets too long | 256 | 3,000 | **1.55** (1.81) | | |
| `fast`†: 6 hosts in two racks, 1,024 tokens | 12 | 10 | **1.32** (1.41) | 2.10 (1.9) | 3.71 |
| `fast --combine`† | 12 | 10 | **1.22** (1.30) | 2.23 (1.9) | 6.54 |

| Real bytes†, on virtual machines of 8 cores | Hosts | Median (worst) | Times as fast as the peer | as plain |
|---|---|---|---|---|
| `two-racks-degraded`; `four-racks-degraded`, with `--racks 4` and 48 tokens | 64 | 1.10 (1.12); 1.148 (1.23) | | |
| `one-rack --racks 4 --servers 8 --slowdown 3000` | 32 | 1.07 (1.08) | | 1.55 |
| `top-2`; `top-1`, likewise | 32 | 1.14 (1.17); 1.11 (1.12) | | 1.31; **just under 1.00** |
| `few-tokens`, likewise: one a rank | 32 | 3.9 (4.2): latency | | 1.67 |
| `scattered --servers 2 --slowdown 2000`: 16 tokens | 32 | **1.20** (1.34) | | 1.18 |
| `one-rank`: 96 tokens at slowdown 10, which fills the cores. A dispatch; a combine | 24 | 37; 17 | | **0.95**; 1.62 |

With `--simulated`, 256 hosts have 4,096 tokens a rank, at real speed and with no processor time. The peer is told its best pace.

| Simulated† | p50, ms | Median (worst) | Times as fast as the peer | as plain |
|---|---|---|---|---|
| `two-racks` | 133 | 1.09 (1.10) | 2.0 | 3.0 |
| `four-racks` | 280 | 1.07 (1.12) | 1.79 | 1.97 |
| The same two, degraded | 134; 307 | 1.08 (1.09); 1.09 (1.12) | | |
| The same two, with `--combine` | 129; 272 | 1.06 (1.06); 1.04 (1.10) | | |
| `one-rack` | 133 | 1.05 (1.07) | | 1.53 |
| `scattered --tokens 1024` | 171 | 1.11 (1.17) | | 1.33 |
| `top-2`; `top-1` | 84; 55 | 1.13 (1.19); 1.12 (1.14) | | 1.20; 1.11 |
| `few-tokens` | 1.5 | latency | | **0.99** |

`first_token`†, on 32 cores: one host has 8 ranks of 4,096 tokens, and half of the cores. Median (worst) milliseconds of 6 steps:

| | Two racks | Four racks | Target |
|---|---|---|---|
| A dispatch's first row: from the call; the agent's part | **80** (195); 8.9 (49) | **189** (245); 7.8 (12) | 10 |
| A combine's | 9.4 (11); 7.3 (8.8) | **11.0** (13); 8.6 (10) | 10 |
| A rank's weighted sum by expert | 29 (35) | 22 (25) | 30 |

A dispatch first takes [two steps](../docs/experts.md#a-call) for its routing. A rank computes for about 5 ms of them, and otherwise waits for the
other hosts, which here share a machine. On a virtual machine of 8 cores the sum took up to **57** ms.

## Planning

The whole `timeweave plan` command† on a virtual machine of 8 cores, worst of three: `planning table DIR --repeats 3`. A row gives
the worst of its workloads. No port had more than 15 routes at once.

| Workload | Ratio | Seconds | Target |
|---|---|---|---|
| `small`, `quarter`, `quarter-degraded` | 1.0010 | 1.4 | 1.005, 3 s |
| `larchmont`, `-degraded`, `-worn`, `-experts` | 1.0012 | 2.4 | 1.005, 3 s |
| `larchmont-gather`, `-worn-gather`, `-worn-reduce` | 1.0040 | 2.0 | 1.01, 3 s |
| `larchmont-worn` and `-worn-gather`, 64 chunks in 200 epochs | 1.0019 | 10.4 | 1.01, 15 s |
| `larchmont-bridged`, `torus`, `torus-gather` | 1.0038 | 3.4 | 1.01, 5 s |
| `thin-gather`, `cramped-reduce`, `cramped-bridged`, `worn-bridged`, `worn-torus` | 1.0047 | 6.3 | 1.03, 10 s |
| `starved-torus`: 100 hosts with buffers of 192 KiB | 1.0018 | 4.4 | 1.1, 10 s |
| `eightfold-worn-gather`, 2,048 hosts | 1.0005 | 9.7, in 0.6 GB | 1.01, 20 s, 4 GB |
| `eightfold-worn`, 2,048 hosts | 1.0011 | 27, in 1.6 GB | 1.01, 60 s, 8 GB |

With `--time-limit 0.01`, those two still take 10 and 17 s, and the second reaches only 1.26. Single runs:

| Case | Command | Ratio | Time |
|---|---|---|---|
| An all-to-all of 4 hosts among 10,000, in a warm process | `small_jobs` | 1.001 | 0.15 s of processor |
| Its fallback; the same among 8 hosts | `small_jobs` | 1.06; 1.20 | 0.35 s; 11 ms |

Jobs of many groups were planned by 0.5.0, on two or three cores of a busy machine. `fabrics DIR` writes the workloads, and a ratio is over the joint bound.

| Workload | Runs | Ratio | Seconds | Target |
|---|---|---|---|---|
| `examples/training`: 33 groups on 256 hosts | 1 | 1.0013 | 1.3 | |
| `pods-training`, `rails-training`, `sites-training`: 128 to 384 groups | Worst of 3 | 1.0059 | 8.6, in 0.6 GB | 1.02, 20 s, 2 GB |
| `rails-gather`, `rails-reduce`: 256 hosts on 8 worn rails | Worst of 3 | **1.0295** | 2.9 | 1.02, 10 s |
| `dragonfly-full`; `pods-full`; `rails-full`: 1,024 groups on 4,096 hosts | Worse of 2 seeds | **1.0213**; 1.006; 1.0198 | 20, in 1.3 GB | 1.02, 60 s, 4 GB |
| `pods-8192`: 1,536 groups on 8,192 hosts | 1 | 1.002 | 16, in 1.8 GB | Not refused |

![Planning time and memory from 16 to 4,096 hosts](planning-scale.png)

`planning scaling --max-hosts 8192` drew that on 8 cores that were about twice as fast. At 4,096 hosts an all-to-all takes 72 s and 5.5 GB,
and reaches 1.002. At 8,192, each collective is refused for its size within 2 s.

`published FOLDER` compares with the results that TE-CCL ships. All 19 without switch copy finish sooner,
in 0.83 to 0.994 of its time, and plan in at most 2.6 s; its solver took from 1.4 to 1,590 s. Of the 34
where its switches copy, which ours cannot, 26 finish no later, and the worst takes 1.08 times as long.

## Real switches

Unless stated, these† ran on virtual machines of 8 cores at slowdown 1000.

`switches KIND --runs N --at-once 5`: 12 hosts on four leaves and two spines, healthy and then with an uplink at 25%. The cores were about half
busy. Figures are the median of the runs' medians, and (the worst run's). No step failed. Where connections can be steered, the target is
to be within 3% of `testbed`.

| Kind | Runs | Healthy | A slow uplink |
|---|---|---|---|
| `testbed` | 5 | 1.109 (1.13) | 1.372 (1.44) |
| `exit-address` | 5 | 1.112 (1.15) | **1.414** (1.49), or 3.1% more |
| `one-address` | 5 | 1.106 (1.12) | 1.390 (1.45) |
| `one-seed` | 5 | 1.113 (1.12) | 1.379 (1.45) |
| `firewall` | 20 | 1.115 (1.16) | 1.364 (1.47) |

Where they cannot, the target is a blind sender's time. Three runs, with `--blind --learning-s 45`:

| Kind | Healthy | Blind sender | A slow uplink | Blind sender |
|---|---|---|---|---|
| `no-ports` | 1.23 (1.30) | 1.31 (1.32) | 2.18 (2.59) | 3.28 (4.65) |
| `silent` | 1.12 (1.13) | 1.43 (1.44) | 1.18 (1.24) | 2.96 (2.99) |
| `unsteady` | 1.14 (1.17) | 1.32 (1.32) | 1.22 (1.22) | 1.54 (2.91) |

On so small a fabric, with steps of a second or two, steered connections do worse with the slow uplink than those on `silent` switches.

`real_bytes CASE --steps 12`: 32 hosts, one run each, after 120 s of learning. "Settled" is the worst step from the third after the fault.

| Case | Before the fault | Worst | Settled | Target |
|---|---|---|---|---|
| `ecmp-degraded`: an uplink falls to 25% | 1.056 | 1.16 | **1.087** | 1.06 |
| `ecmp-cut` | 1.058 | 1.06 | 1.047 | 1.06 |
| `ecmp-silent`: no fault, and nothing to learn; settled from the fifth step | 1.111 | 1.17 | **1.136** | 1.10 |

On 256 hosts the targets are a median of 1.08, and no step over 1.3. `real_bytes 'ecmp*-256' --write DIR` writes the cases for `simulated`.
These are of a8f8e474 with no route known and one seed, after a first step that connects:

| Simulated | An uplink at 25%: median, worst | Cut: median, worst |
|---|---|---|
| `--slowdown 1000` | **1.19, 1.38** | **1.135**, 1.22 |

With real bytes, steering needs more processor time than one machine has for so many agents. These ran on 32 cores with `--slowdown 2500 --warm-up-s 30`, which
kept 25 busy, and with `--steps` as below: the default of 20 takes nearly six minutes. At slowdown 1000, steps have failed as too slow.

| Real bytes | Steps | p50 | Worst |
|---|---|---|---|
| `ecmp-256`† | 8 | **1.37** | **1.78** |
| `ecmp-degraded-256`, two runs | 7 | **1.27** | **1.69; 1.98** |
| `ecmp-cut-256` | 7 | **1.25** | **1.59** |

## Learning routes

`learning`† runs the agents' own steering on a simulated clock, against switches that answer at Linux's default limit.
Seconds until 99% of the routes in use have a source port that is right on the way there, and then both ways:

| Hosts, spines | Switches answer from | One route a pair | Four routes a pair |
|---|---|---|---|
| 32, 2 | the incoming port | 8, 20 | 16, 48 |
| 32, 2 | the outgoing port | 18, 50 | 50, 182 |
| 256, 4 | the incoming port | 32, 134 | 82, not measured |

A host that is short of processor time learns up to 25 times as slowly.

## Placement

`placement`†, five seeds on a virtual machine of 8 cores: the bound over that of another placement, median and (worst). The target
is half of a random one's on a half-free cluster and for expert groups, in 10 s; the slowest command took 7.8 s.

| Case | Over random | Over the fastest racks first |
|---|---|---|
| 16, 32 or 64 of 128 free hosts, worn | 0.36 to 0.39 (0.47) | 0.60 to 0.66 (0.95) |
| 96 of 128, which must take slow hosts | **0.53** (0.63) | 0.81 (0.98) |
| An all-gather | 0.29 (0.40) | 0.65 (0.68) |
| Shuffled expert groups | 0.32 to 0.36 (0.39) | 0.32 to 0.36 (0.39) |
| Bridged | 0.43 (0.50) | 0.65 (0.72) |
| Hot experts on the whole cluster | 0.88 (0.95) | 0.92 (0.99) |
| Torus with even traffic | 0.99 (1.00) | 0.75 (0.85) |

At 16 to 96 hosts it is within 0.1% of a floor that no placement can beat, so 0.5 is out of reach at 96.
On 15 small cases it is at worst 1.005 times an exhaustive search.

## The agreement

`agreement`†: a tiny step of the real protocol on the simulated network, so with no system calls. Processor times in this section
are from busy cores, and vary twofold.

| Hosts | Flights | The root's processor, us | Its datagrams sent | Each other host's |
|---|---|---|---|---|
| 2 | 3 | 110 | 2 | 2 |
| 8 | 3 | 390 | 11 | 8 |
| 64 | 3 | 1,600 | 95 | 64 |
| 256, with no data | 4 | 2,400 | 391 | 2 |

With 400 groups on 8 hosts, a step costs their root 580 us. Idle, it sends 7 datagrams a second for them all.

`commit`: on real sockets, with all of a phase's datagrams waiting at once, a root of 256 hosts spends 1.3 to 2.1 ms on a step's start,
while the first 16 MiB already move. It spends 3.3 to 5.2 ms on the commit, or 1.9 to 2.8 ms with `--no-reform`.

## Separate machines

Virtual machines of 2 cores, each with 8 ranks and one port, which was capped from outside: at 400 Mb/s on three quarters of them, and
at 160 on the rest. The topology gave those rates in full, and 3 ms a round trip. Traffic crossed tunnels on the same cores, and other
tenants took up to 39% of a machine. Each ran [`bench.standalone`](../docs/bench.md#real-machines) on an all-to-all†. The targets, once settled,
are a median of 1.06 and a worst step of 1.15.

| Machines | A machine | Bound | First step | Later steps | Median | Worst |
|---|---|---|---|---|---|---|
| 256 | 128 MiB | 6.68 s | 2.05 | 7 | 1.025 | **1.17** |
| 256 | 1 GiB | 53.5 s | 1.19, or 1.04 from its first byte | none | | |
| 32 | 128 MiB | 6.50 s | 1.08 | 13 | 1.013 | 1.020 |
| 32 | 1 GiB | 52.0 s | 1.019 | 1 | 1.010 | |

A port that falls to 20% is found within a step, but its estimate does not settle. Whole steps then took **1.42** times the new
bound on 256 machines, and 1.08 to **1.30** on 8. On 256, the first step after healing took 1.09, and the next 1.02.
[The journal](separate-machines.md#the-new-control-of-links) has the causes.

## Faults

[Guarantees](../docs/guarantees.md#checking-them) has the commands, and [the journal](promises.md#the-last-runs) the seeds. The limits
are 30 s for an error, with an aim of 5 s after a kill, and 10 s to go on. Most runs were on overloaded virtual machines of 8 cores.

| Real clients | Faults | Steps | Wrong answers | Other violations | Longest wait for an error | After a kill | Longest to go on |
|---|---|---|---|---|---|---|---|
| 16 to 64 hosts, on switches and tori | 1,011 | 18,548 | 0 | **5** | 26.2 s | 4.5 s | **12.9 s** |
| 8 hosts under `run`, in [five records](checking-run.md#on-the-last-source) of 0.5.0 on five idle cores each | 211 | 4,708 | 0 | 0 | 23.2 s | 3.3 s | 8.2 s |
| The same, in four earlier records on overloaded cores | 452 | 7,472 | 0 | **12** | 24.6 s | | **14.4 s** |
| 8 hosts, with a PyTorch group inside one† | 60 | 4,439 | 0 | 0 | 20.2 s | 1.4 s | 7.0 s |
| 256 [separate machines](#separate-machines)† | 21 | 65 | 0 | **1** | 23.9 s | 1.6 s | 9.9 s |

The runs include PyTorch, experts, messages, sibling groups, gateways, ECMP, restarts of agents, five controllers, and
slowdowns from 2,000 to 4. Five of the 256 machines lost power, the root among them.

- Three errors named a restarting agent, and not the root whose pause had broken the group. Their likely cause has been fixed since.
- A root that was cut off for 22 s blamed all the other hosts, and one healthy rank was left out for 3.6 s. That has been fixed since.
- Going on took 12.9 s once, when the leading controller was cut off just after a host was killed.
- On 256 machines, those that had lost power took 11 s to rejoin, and the next faults came before their first step.

`rolling --hasty`† restarts 64 agents, each as soon as the last is back, and three leaders, on the loopback.
In three runs no call failed. The median pause for an agent was 0.5 s, and the worst of all 2.7 s.

`acknowledged`† ran against three controllers on separate machines. They lost power four times singly and three times
all at once, and one came back with an empty or an old disk in four of those. All 1,310 acknowledged schedules
survived, and the longest pause in publishing was 13 s.

| Simulated | Runs | Wrong answers | Other violations |
|---|---|---|---|
| Histories, some with experts, gateways or `--no-reform` | 13,300, and 107,500† | 0 | 0 |
| Stories | 6,100, and 22,000† | 0 | 0 |
| Stories of the client | 600, and 2,000† | 0 | 0 |

Four seeds outside those have failed a step after a harmless fault†: history 504081, and gateway histories 2007, 2041 and 2078. Their links run at
some tens of KB a second or less, and either slow down further or keep breaking. [The journal](silent-peers.md) has the causes.

## The simulator

`simulated.agreement`†: a few steps of each case on the testbed and in [the simulator](../docs/simulator.md). The first four rows need 32 cores, and are from
before the present control of links. The rest ran on 8.

| Case | Real: p50 (worst) | Simulated | Real: drops a step | Simulated | Real: busy cores |
|---|---|---|---|---|---|
| `larchmont` | 1.057 (1.06) | 1.054 (1.06) | 0 | 0 | 14 |
| `ladder-64` | 1.028 (1.03) | 1.038 (1.04) | 0 | 0 | 16 |
| `ladder-16` | 1.035 (1.04) | 1.011 (1.01) | 5 | 0 | 14 |
| `reduce-64` | 1.146 (1.32) | 1.018 (1.02) | 2 | 0 | 23 |
| `uplink-quarter-64` | 1.062 (1.43) | 1.045 (1.13) | 17 | 14 | 5 |
| `ecmp-silent` | 1.096 (1.14) | 1.143 (1.19) | 0 | 49 | 2 |
| `small-torus` | 1.098 (1.13) | 1.091 (1.09) | 0 | 0 | 7 |
| `siblings-8` | 1.083 (1.09) | 1.073 (1.08) | 0 | 0 | 4 |
| `overflowing`: 16 hosts, queues of 128 KiB | 1.159 (1.17) | 1.095 (1.15) | 138 | 138 | 3 |
| `short-gather` | 1.211 (1.26) | 1.252 (1.26) | 0 | 0 | 5 |

It charges no processor time, so it is too kind wherever the cores are busy: on 8 cores the first four really take 1.6 to 2.7.

On a busy core, a simulated step of 1 GiB a host takes 38 s and 3.4 GB at 256 hosts, and 240 s and 17 GB at 1,024.

## The testbed

`calibration`†, on 16 cores that other work kept busy. Rate is one TCP flow's over the link's less headers, and queue
is the depth that a flood's delay shows over `--queue-bytes`. The command also reports lateness and processor time
under an all-to-all, which need idle cores.

| Rung | Slowdown | Rate | Queue | A datagram is late by, us |
|---|---|---|---|---|
| `ladder-4` | 1 | 1.000 | 0.99 | 2 |
| `ladder-16` | 10 | 1.000 | 0.99 | -87, since latencies this short are not imposed |
| `ladder-64` | 100 | 1.000 | 1.00 | 96 |
| `larchmont` | 1000 | 0.990 | 1.01 | 31 |
