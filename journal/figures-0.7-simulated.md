# Simulated and planning figures for 0.7.0

A model took these at commit 8f576795, unless a table says otherwise, on a Xeon virtual machine of 32 cores whose other cores ran other work. 0.6.0 is 737945c3.
Seeds from 701 up had not been used before. [The manual](../docs/benchmarks.md) has the summary.

## The simulated jobs

All route by ECMP, and ran by `simulated DIR --connect --seed N`. Each run has a first step before those that are counted below.

| Job | Fabric | Calls | Faults |
|---|---|---|---|
| `rails-3ms` | 12 worn hosts with eight ports of 400 Gb/s | Skewed experts | Of 16 steps, a port is at a quarter in 6 to 8, and a trunk is cut in 11 to 13 |
| `dual-3ms` | 24 worn hosts with two ports of 400 Gb/s | Experts beside sums and a gather | The same |
| `rails-10ms` | 16 worn hosts with eight ports of 100 Gb/s | Experts beside far shorter sums | The same |
| `pods-40ms` | 24 worn hosts in two pods | Experts beside sums | The same |
| `ecmp-N` | `hashed(leaf_spine(N // 16))` | An all-to-all of 32 MiB a rank. From 256 hosts, with `--train-packets 8` | Of 5 steps, the last uplink is at a quarter in 1 to 3 |
| `mix32` | `with_wear(sites(2, 8, 400, 500), seed)` | `training(topology, 8)` with `--size 48MiB` | None, in 8 steps |
| `sites-5ms`, `sites-20ms` | As `outages` writes them | An all-to-all | None, in 5 steps |

No script in this repository writes the first four. The transport was tuned on their shapes, with other seeds.

Cells list the seeds in order, from 701.

| Job | Version | Summed | Median | Worst | First |
|---|---|---|---|---|---|
| `dual-3ms` | 0.6.0 | 6.52 10.08 10.65 | 4.14 4.28 4.33 | 21.54 49.97 67.74 | 20.87 18.27 17.49 |
| `dual-3ms` | 8f576795 | 1.21 1.18 1.20 1.23 1.22 1.22 1.20 1.19 1.23 1.28 | 1.18 1.20 1.20 1.19 1.25 1.21 1.21 1.20 1.23 1.26 | 1.40 1.25 1.39 1.53 1.33 1.56 1.32 1.37 1.65 1.43 | 1.38 1.22 1.57 1.31 1.70 1.55 1.10 1.23 1.31 1.26 |
| `dual-3ms`, charged | 8f576795 | 1.67 1.69 1.55 1.60 1.64 | 1.33 1.31 1.32 1.38 1.35 | 3.47 4.71 2.75 3.09 3.56 | 6.45 3.81 4.45 3.99 4.44 |
| `dual-3ms` | 4629ee3e | 1.21 1.18 1.18 1.23 1.22 1.22 1.20 1.19 1.23 1.28 | 1.18 1.20 1.19 1.19 1.25 1.21 1.21 1.20 1.23 1.26 | 1.40 1.25 1.39 1.53 1.33 1.56 1.32 1.37 1.65 1.43 | 1.38 1.22 1.57 1.31 1.70 1.55 1.10 1.23 1.31 1.26 |
| `dual-3ms`, charged | 4629ee3e | 1.73 1.68 1.65 | 1.34 1.32 1.36 | 3.26 4.87 3.12 | 4.40 4.13 6.44 |
| `ecmp-128` | 8f576795 | 1.11 1.11 1.10 | 1.10 1.11 1.10 | 1.15 1.15 1.13 | 1.11 1.08 1.09 |
| `ecmp-256` | 0.6.0 | 1.20 | 1.19 | 1.25 | 1.18 |
| `ecmp-256` | 8f576795 | 1.10 1.09 1.09 | 1.09 1.08 1.09 | 1.12 1.12 1.12 | 1.09 1.09 1.10 |
| `ecmp-256` | 4629ee3e | 1.10 1.09 1.09 | 1.09 1.08 1.09 | 1.12 1.12 1.12 | 1.09 1.09 1.10 |
| `ecmp-512` | 8f576795 | 1.07 1.07 | 1.06 1.06 | 1.10 1.11 | 1.07 1.07 |
| `ecmp-512` | 4629ee3e | 1.07 | 1.06 | 1.10 | 1.07 |
| `ecmp-64` | 0.6.0 | 1.08 1.08 1.08 | 1.07 1.07 1.07 | 1.17 1.16 1.15 | 1.07 1.08 1.06 |
| `ecmp-64` | 8f576795 | 1.06 1.06 1.06 | 1.06 1.06 1.06 | 1.08 1.09 1.08 | 1.06 1.06 1.06 |
| `ecmp-64` | 4629ee3e | 1.06 1.06 1.06 | 1.06 1.06 1.06 | 1.08 1.09 1.08 | 1.06 1.06 1.06 |
| `mix32` | 0.6.0 | 1.60 1.34 1.36 | 1.62 1.31 1.36 | 1.72 1.58 1.55 | 1.30 1.33 1.63 |
| `mix32` | 8f576795 | 1.18 1.15 1.18 | 1.16 1.16 1.17 | 1.27 1.23 1.29 | 1.11 1.16 1.29 |
| `mix32` | 4629ee3e | 1.18 1.15 1.18 | 1.16 1.16 1.17 | 1.27 1.22 1.29 | 1.11 1.16 1.29 |
| `pods-40ms` | 0.6.0 | 1.34 1.34 1.43 | 1.13 1.12 1.13 | 3.83 3.96 4.70 | 1.13 1.13 1.10 |
| `pods-40ms` | 8f576795 | 1.28 1.25 1.09 1.11 1.08 1.09 1.12 1.15 1.37 1.08 | 1.10 1.07 1.08 1.10 1.06 1.08 1.10 1.10 1.09 1.08 | 4.04 3.98 1.33 1.31 1.32 1.31 1.45 1.99 5.24 1.21 | 1.12 1.04 1.09 1.10 1.12 1.05 1.08 1.11 1.09 1.10 |
| `pods-40ms`, charged | 8f576795 | 1.12 1.14 1.14 1.15 1.11 | 1.12 1.12 1.11 1.13 1.07 | 1.26 1.58 1.70 1.37 1.40 | 1.16 1.13 1.17 1.09 1.28 |
| `pods-40ms` | 4629ee3e | 1.11 1.10 1.09 1.11 1.08 1.09 1.12 1.14 1.14 1.08 | 1.10 1.07 1.08 1.10 1.07 1.08 1.10 1.09 1.09 1.08 | 1.34 1.43 1.33 1.32 1.32 1.37 1.45 1.95 1.74 1.21 | 1.12 1.04 1.09 1.10 1.12 1.05 1.08 1.11 1.09 1.10 |
| `pods-40ms`, charged | 4629ee3e | 1.12 1.14 1.11 | 1.12 1.09 1.11 | 1.30 1.90 1.33 | 1.19 1.13 1.16 |
| `rails-10ms` | 0.6.0 | 2.69 2.01 1.96 | 1.80 1.79 1.77 | 13.85 3.38 3.39 | 2.37 1.91 2.85 |
| `rails-10ms` | 8f576795 | 1.86 1.06 1.06 1.09 1.08 1.06 1.08 1.06 1.07 1.07 | 1.06 1.07 1.06 1.07 1.08 1.06 1.09 1.06 1.07 1.08 | 12.77 1.11 1.10 1.29 1.12 1.12 1.12 1.11 1.12 1.12 | 1.08 1.11 1.13 1.14 1.11 1.12 1.10 1.10 1.07 1.10 |
| `rails-10ms`, charged | 8f576795 | 1.28 1.38 1.36 1.30 1.38 | 1.23 1.33 1.28 1.25 1.21 | 1.92 1.77 2.24 1.64 2.41 | 2.25 2.25 2.57 2.32 2.63 |
| `rails-10ms` | 4629ee3e | 1.07 1.06 1.06 1.09 1.09 1.06 1.08 1.06 1.07 1.07 | 1.06 1.07 1.06 1.07 1.09 1.06 1.09 1.06 1.07 1.08 | 1.15 1.11 1.10 1.34 1.24 1.12 1.12 1.11 1.12 1.12 | 1.08 1.11 1.13 1.14 1.11 1.12 1.10 1.10 1.07 1.10 |
| `rails-10ms`, charged | 4629ee3e | 1.28 1.32 1.30 | 1.23 1.27 1.25 | 1.69 1.54 2.05 | 2.52 2.23 2.93 |
| `rails-3ms` | 0.6.0 | 9.95 10.49 8.94 | 8.60 7.72 7.91 | 26.43 32.35 21.97 | 14.28 12.61 12.29 |
| `rails-3ms` | 8f576795 | 1.45 1.37 1.51 1.44 1.28 1.33 1.49 1.45 1.36 1.47 | 1.35 1.38 1.39 1.37 1.29 1.33 1.41 1.36 1.37 1.40 | 2.23 1.50 2.44 2.24 1.36 1.45 2.12 2.33 1.47 1.98 | 1.45 1.31 1.29 1.42 1.39 1.41 1.30 1.31 1.41 1.40 |
| `rails-3ms`, charged | 8f576795 | 2.13 1.80 2.02 2.05 1.88 | 1.75 1.73 1.79 1.80 1.65 | 3.57 3.09 3.47 3.96 4.18 | 3.08 2.51 2.45 4.11 3.11 |
| `rails-3ms` | 4629ee3e | 1.45 1.37 1.50 1.45 1.28 1.33 1.49 1.46 1.36 1.45 | 1.35 1.38 1.38 1.38 1.29 1.33 1.40 1.37 1.37 1.40 | 2.22 1.50 2.39 2.24 1.36 1.45 2.12 2.38 1.47 1.94 | 1.45 1.31 1.29 1.42 1.39 1.41 1.30 1.31 1.41 1.40 |
| `rails-3ms`, charged | 4629ee3e | 1.85 1.71 2.15 | 1.78 1.71 2.06 | 2.90 2.02 2.96 | 3.32 2.52 2.71 |
| `sites-20ms` | 0.6.0 | 1.99 2.08 2.07 | 1.85 2.02 2.04 | 2.45 2.37 2.33 | 3.31 3.86 3.42 |
| `sites-20ms` | 8f576795 | 1.72 1.72 1.73 | 1.72 1.72 1.74 | 1.77 1.74 1.79 | 1.80 1.86 1.81 |
| `sites-20ms` | 4629ee3e | 1.73 1.71 1.74 | 1.72 1.72 1.72 | 1.75 1.74 1.79 | 1.80 1.86 1.81 |
| `sites-5ms` | 0.6.0 | 1.23 1.22 1.22 | 1.23 1.23 1.23 | 1.23 1.25 1.23 | 1.49 1.63 1.59 |
| `sites-5ms` | 8f576795 | 1.20 1.20 1.21 | 1.20 1.20 1.21 | 1.22 1.21 1.21 | 1.25 1.26 1.27 |

In the four uncharged runs with a step of about 4 or more, the data was whole by 1.29. The commit then took 99 to 165 ms, in the step of the cut or the next. 0.6.0 has such steps too.
[A fix](several-ways.md) followed from those runs, so their seeds are no longer new to 4629ee3e. Its rows also show that the later changes to scouts cost these jobs nothing that stands out from the noise.

## The job of 2,048 hosts

`simulated DIR/pods-target --connect --train-packets 16 --seed 701 --steps 3` ran once, in 19 GB. A further `--fault` takes the cable from `p8r3s10` to `p8r3a` to a quarter at 0.4 of step 1. That host's two ports set the bound.

| Step | Over the bound | ms | Packets dropped | Seconds to simulate |
|---|---|---|---|---|
| The first | 1.051 | 461 | 0.9% | 644 |
| 0: a spine dies | **1.303** | 625 | 0.5% | 595 |
| 1: an uplink and that port fall to a quarter | 0.968 | 689 | 0.5% | 590 |
| 2: all three faults last | 1.093 | 797 | 0.5% | 609 |

A step's bound takes each link's least rate in that step. The port was whole for the first part of step 1, so 0.968 flatters it. With seed 1, [an earlier commit](running-whole-jobs.md#the-job-of-2048-hosts) took 1.009 in step 0, and 1.264 in step 1.

## Whole jobs

`messy_jobs` wrote these. Seconds are of the whole `plan` command: on 7 cores, and then on 8. The service, `place` and 0.6.0 had 7.

| Job | Ratio | Seconds | GB | Routes a port | 0.6.0 on 7 cores: ratio, seconds |
|---|---|---|---|---|---|
| `blocks-256-701` | 1.0011 | 1.3; 1.4 | 0.20 | 63 | 1.0066, 6.9 |
| `blocks-256-701-new` | 1.0042 | 1.4; 1.5 | 0.20 | 75 | 1.0069, 7.2 |
| `dragonfly-256-701` | 1.0038 | 2.4; 2.0 | 0.25 | 127 | 1.0038, 9.4 |
| `dragonfly-256-701-new` | 1.0034 | 2.1; 2.0 | 0.21 | 41 | 1.0042, 8.0 |
| `railonly-256-701` | 1.0019 | 1.3; 1.4 | 0.20 | 16 | 1.0001, 2.5 |
| `railonly-256-701-new` | 1.0019 | 1.6; 1.9 | 0.21 | 20 | 1.007, 3.0 |
| `segments-256-701` | 1.0030 | 2.8; 2.5 | 0.22 | 71 | None after 30 |
| `segments-256-701-new` | 1.0043 | 2.2; 2.5 | 0.23 | 22 | 1.0053, 9.1 |
| `units-256-701` | 1.0045 | 2.6; 2.7 | 0.25 | 38 | 1.0032, 3.7 |
| `units-256-701-new` | 1.0039 | 2.9; 3.6 | 0.29 | 19 | 1.0071, 2.4 |
| `zones-256-701` | 1.0024 | 1.8; 1.6 | 0.20 | 31 | 1.0016, 5.4 |
| `zones-256-701-new` | 1.0020 | 2.1; 1.6 | 0.20 | 36 | 1.0054, 7.6 |

| Job | Ratio | Seconds | GB | Routes a port | The service over `plan`: with agents; without |
|---|---|---|---|---|---|
| `blocks-1024-701` | 1.0086 | 7.1; 5.8 | 0.30 | 138 | 1.004; 1.626 |
| `blocks-1024-701-new` | 1.0010 | 1.6; 1.6 | 0.20 | 31 | 1.002; 1.002 |
| `dragonfly-1024-701` | 1.0037 | 3.1; 2.6 | 0.24 | 83 | 1.007; 1.007 |
| `dragonfly-1024-701-new` | 1.0045 | 3.7; 3.1 | 0.29 | 28 | 1.017; 2.299 |
| `railonly-1024-701` | 1.0019 | 2.6; 2.2 | 0.25 | 22 | 0.999; 0.999 |
| `railonly-1024-701-new` | 1.0022 | 2.2; 2.4 | 0.24 | 17 | 0.999; 0.999 |
| `segments-1024-701` | 1.0032 | 2.9; 3.1 | 0.27 | 93 | 1.028; 1.022 |
| `segments-1024-701-new` | 1.0015 | 2.3; 1.9 | 0.23 | 23 | 1.001; 1.001 |
| `units-1024-701` | 1.0072 | 8.4; 7.2 | 0.39 | 44 | 1.106; 1.091 |
| `units-1024-701-new` | 1.0066 | 4.8; 5.1 | 0.52 | 60 | 1.057; 1.230 |
| `zones-1024-701` | 1.0037 | 2.1; 1.9 | 0.26 | 866 | 1.020; 1.020 |
| `zones-1024-701-new` | 1.0048 | 2.5; 2.5 | 0.29 | 252 | 1.012; 1.008 |

| Job | Ratio | Seconds | GB | Routes a port | First plan: ratio | Its seconds | `place`: gain, seconds |
|---|---|---|---|---|---|---|---|
| `blocks-4096-701` | 1.0135 | 14.8; 14.3 | 0.60 | 177 | 45.2985 | 4.2; 3.8 | 2.00, 1.5 |
| `blocks-4096-701-new` | 1.0024 | 3.3; 2.6 | 0.35 | 127 | 1.2497 | 2.6; 2.4 | 1.90, 1.0 |
| `dragonfly-4096-701` | 1.0020 | 5.5; 4.7 | 0.72 | 395 | 13.8561 | 4.5; 4.4 | 2.67, 1.4 |
| `dragonfly-4096-701-new` | 1.0280 | 41.8; 32.9 | 1.06 | 83 | 23.3905 | 6.4; 4.6 | 1.00, 1.4 |
| `railonly-4096-701` | 1.0014 | 3.6; 4.5 | 0.46 | 28 | 1.0026 | 3.9; 3.5 | 3.91, 1.4 |
| `railonly-4096-701-new` | 1.0019 | 4.7; 5.0 | 0.60 | 83 | 1.0708 | 3.8; 3.7 | 1.00, 1.2 |
| `segments-4096-701` | 1.0023 | 5.7; 5.8 | 0.69 | 50 | 1.1478 | 4.3; 3.9 | 1.50, 2.0 |
| `segments-4096-701-new` | 1.0159 | 23.0; 22.5 | 1.09 | 76 | 18.3679 | 3.9; 3.9 | 1.00, 1.2 |
| `units-4096-701` | 1.0018 | 10.3; 8.7 | 1.09 | 120 | 4.1337 | 7.0; 6.1 | 2.29, 1.9 |
| `units-4096-701-new` | 1.0016 | 8.0; 8.1 | 0.95 | 15 | 1.0520 | 5.6; 5.5 | 4.36, 1.7 |
| `zones-4096-701` | 1.0009 | 5.2; 3.8 | 0.72 | 127 | 1.0009 | 4.0; 3.6 | 4.00, 1.3 |
| `zones-4096-701-new` | 1.0030 | 4.7; 4.4 | 0.66 | 128 | 1.0241 | 3.7; 3.3 | 1.27, 1.3 |

**A wrong guess.** The service first seemed to end at 1.6 and 2.3 times `plan` on two jobs, with no label. I blamed relay buffers, but 8 GiB a host changed nothing.
The benchmark had no agents, and a host with no agent cannot be a guest. `service_jobs groups --agents` now gives every host a scripted one. [The earlier comparison](repairs-and-guests.md#the-service-beside-plan) called the search directly, with no deadline.

## After a dead switch

These are `service_jobs groups DIR --submit`, with short calls' plans, ended before the switch returns. `blocks-2048-61` is the job in which untouched groups once got new versions. None did in any of these runs.

| Job | Agents | Cores | Schedules that crossed it | Seconds until all were mended |
|---|---|---|---|---|
| `blocks-2048-61` | No | 7 | 384 | 3.04 |
| `blocks-2048-701` | No | 7 | 81 | 2.12 |
| `blocks-2048-61` | Yes | 7 | 453, 466 | 4.05, 3.75 |
| `blocks-2048-701` | Yes | 7 | 81 | 1.70 |
| `segments-2048-701-new` | Yes | 7 | 292 | 3.89 |
| `zones-2048-701-new` | Yes | 7 | 104 | 1.49 |
| `blocks-2048-61` | Yes | 8 | 455, 460, 453 | 3.61, 3.98, 3.57 |
| `blocks-2048-701` | Yes | 8 | 81, 81 | 1.80, 2.75 |
| `segments-2048-701-new` | Yes | 8 | 294, 292 | 3.76, 4.15 |
| `zones-2048-701-new` | Yes | 8 | 104, 104 | 1.81, 1.65 |

## `planning table`

Each ran once on 7 cores, and 0.6.0 a few minutes later on the same cores.

| Workload | Ratio | Seconds | GB | Routes a port | 0.6.0: ratio | Seconds | GB | Routes a port |
|---|---|---|---|---|---|---|---|---|
| `cramped-bridged` | 1.0012 | 3.81 | 0.42 | 12 | 1.0012 | 4.67 | 0.42 | 12 |
| `cramped-reduce` | 1.0027 | 1.96 | 0.30 | 5 | 1.0027 | 2.30 | 0.29 | 5 |
| `dragonfly-full` | 1.0003 | 2.37 | 0.30 | 25 | 1.0005 | 6.77 | 0.44 | 17 |
| `dragonfly-step` | 1.0002 | 1.42 | 0.22 | 15 |  |  |  |  |
| `eightfold-worn` | 1.0011 | 18.80 | 1.59 | 14 | 1.0011 | 20.36 | 1.58 | 14 |
| `eightfold-worn-gather` | 1.0005 | 6.84 | 0.59 | 6 | 1.0005 | 7.35 | 0.60 | 6 |
| `larchmont` | 1.0006 | 1.61 | 0.22 | 15 | 1.0006 | 1.26 | 0.22 | 15 |
| `larchmont-bridged` | 1.0038 | 2.16 | 0.23 | 13 | 1.0038 | 1.79 | 0.23 | 13 |
| `larchmont-degraded` | 1.0006 | 1.34 | 0.23 | 15 | 1.0006 | 1.29 | 0.23 | 15 |
| `larchmont-degraded-gather` | 1.0041 | 1.57 | 0.20 | 4 | 1.0041 | 1.14 | 0.20 | 4 |
| `larchmont-experts` | 1.0012 | 1.38 | 0.30 | 14 | 1.0012 | 1.50 | 0.29 | 14 |
| `larchmont-gather` | 1.0001 | 1.21 | 0.24 | 4 | 1.0001 | 1.19 | 0.24 | 4 |
| `larchmont-worn` | 1.0007 | 1.22 | 0.22 | 13 | 1.0007 | 1.34 | 0.22 | 13 |
| `larchmont-worn --chunks 64 --epochs 200` | 1.0006 | 4.15 | 1.03 | 6 | 1.0006 | 4.22 | 1.03 | 6 |
| `larchmont-worn-gather` | 1.0040 | 0.95 | 0.20 | 5 | 1.0040 | 1.04 | 0.20 | 5 |
| `larchmont-worn-gather --chunks 64 --epochs 200` | 1.0019 | 6.61 | 1.18 | 5 | 1.0019 | 7.39 | 1.28 | 5 |
| `larchmont-worn-reduce` | 1.0021 | 1.43 | 0.25 | 5 | 1.0021 | 1.44 | 0.25 | 5 |
| `pods-8192` | 1.0004 | 4.69 | 0.78 | 13 | 1.0017 | 11.62 | 0.99 | 15 |
| `pods-full` | 1.0048 | 5.79 | 0.46 | 19 | 1.0056 | 8.85 | 0.57 | 17 |
| `pods-training` | 1.0003 | 2.08 | 0.31 | 13 | 1.0021 | 2.99 | 0.46 | 15 |
| `quarter` | 1.0000 | 0.82 | 0.18 | 12 | 1.0000 | 0.98 | 0.18 | 12 |
| `quarter-degraded` | 1.0010 | 0.85 | 0.19 | 12 | 1.0010 | 0.94 | 0.19 | 12 |
| `rails-full` | 1.0083 | 5.54 | 0.50 | 29 | 1.0101 | 24.26 | 0.90 | 11 |
| `rails-gather` | 1.0295 | 1.03 | 0.21 | 62 | 1.0295 | 1.27 | 0.22 | 41 |
| `rails-reduce` | 1.0295 | 1.09 | 0.21 | 56 | 1.0295 | 1.19 | 0.22 | 41 |
| `rails-step` | 1.1779 | 2.05 | 0.22 | 7 |  |  |  |  |
| `rails-training` | 1.0038 | 1.73 | 0.22 | 17 | 1.0040 | 1.93 | 0.25 | 11 |
| `sites-training` | 1.0016 | 1.30 | 0.19 | 7 | 1.0059 | 1.18 | 0.20 | 14 |
| `small` | 1.0000 | 0.80 | 0.18 | 12 | 1.0000 | 0.91 | 0.18 | 12 |
| `starved-torus` | 1.0018 | 2.59 | 0.28 | 1 | 1.0018 | 2.79 | 0.28 | 1 |
| `thin-gather` | 1.0019 | 2.58 | 0.32 | 7 | 1.0019 | 2.92 | 0.33 | 7 |
| `torus` | 1.0025 | 2.31 | 0.32 | 1 | 1.0025 | 2.58 | 0.31 | 1 |
| `torus-gather` | 1.0030 | 1.06 | 0.24 | 1 | 1.0030 | 1.18 | 0.24 | 1 |
| `worn-bridged` | 1.0047 | 1.86 | 0.23 | 11 | 1.0047 | 1.92 | 0.24 | 11 |
| `worn-torus` | 1.0034 | 3.65 | 0.33 | 1 | 1.0034 | 3.73 | 0.33 | 1 |

## Not measured

- Charged runs of 0.6.0 and of the jobs of 32 hosts or more, and 0.6.0 on whole jobs of over 256 hosts.
- Whether `--time-limit` is kept above 0, and whole jobs on rails and dragonflies under simulated agents.
