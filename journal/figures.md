# Where the figures come from

One machine cannot run every benchmark on one commit in a day. [The earlier page of figures](earlier-figures.md) marks those from earlier commits with †.
This entry says which, and keeps the comparisons with earlier releases.

| Figures | Commit |
|---|---|
| Unmarked: the check of the promises, faults on 64 hosts, `training_peers` with real bytes, `ecmp-cut-256`, the four-rack combine, `ladder-4`, some runs of `larchmont` | fe57473, or for `ladder-4` two small rules before it. c76ca06 adds delay workers, and two small fixes to errors |
| The customer's case, simulated | d33c37b; 1,024 hosts just before 42334b4 |
| A training step's traffic, simulated | 8ba629f |
| `real_model`, unshaped `training_step`, `ladder-256`, gathers on the ladder, unshaped hosts, one agent, `acknowledged` | abe6a6a |
| Shaped `training_step`, simulated `training`, the gathers' last column | 547b33e |
| `churn`, `shallow-queues`, `busy-machine`, `told-*`, `tired-uplinks`, `uplink-cut-64`, `ladder-16`, `ladder-64`, the simulator's agreement | 526f8c8; the agreement's first four rows 4b8ed8f |
| `training-ecmp` with real bytes, fifty jobs, the burst, `gather-64` | 63ff13b |
| Other groups and relays | 96e1a8d, and some of those at slowdown 3000 from 547b33e |
| Experts with real bytes on up to 128 hosts; `fast` and `first_token` | 89961b9 to 9f63019; 7bc955a |
| Experts, simulated | b1e3311 and just before; `one-rack`, `scattered` and the tops 5e19d0b |
| Planning and placement; small jobs; the chart | 89961b9; 5e19d0b; c9a7517 |
| Real switches; `ecmp-256` with real bytes; learning routes | d33c37b; 0b7f1f5; 8715f81 and 6fbdb71 |
| Separate machines, and faults on them | 33d65c9 on 256, 2911d2b on 32, bda4d9f with a slowed port on 8 |
| 100,000 histories; stories | ab87d35; 261899c |

One seed of the customer's case, simulated again at c76ca06, agrees with the older table: healthy and worn a p50 of 1.029 (worst 1.034); with an uplink at 25%, 1.05 in the
struck step, 1.04 later and 1.095 on healing, with no healthy link blamed. With their seed moved by 1 to 4, the 26 older scenarios of the loop then had 4, 0, 1 and 1 failures.

## Beside earlier releases

`ladder-16` by `timeweave bench --slowdown 10 --steps 10`, three times each in turn: 9c54b75 took a p50 of 1.95 (worst 2.32), and 31915b6 took 1.026 (1.037).

One to three runs of each in turn, p50 (worst):

| Case | e205f21 | 526f8c8, or c4ce302 for `larchmont` |
|---|---|---|
| `ladder-4` | 1.22 to 1.23 (1.39), 8 drops a step | 1.19 to 1.23 (1.42), 175 drops |
| `ladder-16` | 1.021 (1.032) | 1.028 (1.048) |
| `ladder-64` | 1.027 (1.030) | 1.031 (1.035) |
| `larchmont` | 1.055 (1.076) | 1.054 to 1.057 (1.067) |
| `larchmont-worn` | 1.047 (1.105) | 1.055 (1.088) |
| `gather-64` | 1.36 | 1.35 |

`larchmont --steps 8` in turn, before and after the changes to blame and to the testbed's delay workers:

| The machine | 90d00ef | c76ca06 |
|---|---|---|
| Its host withheld processor time | 1.64 (2.10); 1.34 (1.68) | 1.13 (1.46); 1.20 (1.47) |
| Quiet | 1.057 (1.097) | 1.077 (1.215) |

So on a quiet machine the later code is slower to settle after the step that connects: 1.22, 1.12, 1.09, 1.11 and then 1.055, against 1.10 and then 1.055. Other runs had worst
steps of 1.10 to 1.18, and one that shared its machine 1.36. The cause was not traced. Our guess is that the rules for a long queue act on that first step's delays, and that fewer probes
undo its wrong estimates more slowly.

[A link's rate](link-rates.md#a-slow-port-in-a-small-group) has the same for a slow uplink and a slow relay. On separate machines, in turn:

| Machines | A machine | Commit | First step | Later steps | Median | Worst |
|---|---|---|---|---|---|---|
| 256 | 128 MiB | 33d65c9 | 2.05 | 7 | 1.025 | 1.17 |
| 256 | 128 MiB | 9c54b75 | 1.74 | 3 | 1.064 | 1.09 |
| 32 | 128 MiB | 2911d2b | 1.08 | 13 | 1.013 | 1.020 |
| 32 | 128 MiB | 9c54b75 | 1.27 | 4 | 1.014 | 1.21 |
| 32 | 1 GiB | 2911d2b | 1.019 | 1 | 1.010 | |
| 32 | 1 GiB | 9c54b75 | 1.016 | none | | |

## The main job at 42b3d56, beside 0.4.0

`real_bytes larchmont --steps 6` and `unshaped 4KiB --hosts 8`, in turn, on 32 virtual cores. Other tenants took much of the host in the first two pairs, so
the runs show neither a gain nor a loss, and the manual does not quote them. No byte was wrong.

| Pair | Seconds that the cores waited for the host: 0.4.0; 42b3d56 | Median over the bound | Worst step | A small PyTorch call, ms |
|---|---|---|---|---|
| 1 | 1,395; 953 | 1.75; 2.21 | 3.86; 4.31 | 2.79; 3.99 |
| 2 | 581; 656 | 1.43; 1.33 | 1.92; 1.49 | 4.70; 1.81 |
| 3 | 40; 3 | 1.11; 1.08 | 1.19; 1.24 | 2.01; 1.92 |
