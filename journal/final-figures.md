# The final figures of 0.5.0

These are the results behind [the page of figures](../docs/benchmarks.md), of commit f53da6b7. Every run of that commit is here or on the page.
The machine was virtual, with 32 cores (AMD EPYC, Zen 3) and Linux 6.18. "Stolen" is the share of its busy time that its host gave to other tenants.

## The main job

`timeweave bench examples/larchmont --size 1MiB --steps 6 --json`. No byte was wrong and no step failed.

| Commit | First step | Later steps | Median, ms | Busy cores | Agent, MB | Resent a step | Stolen |
|---|---|---|---|---|---|---|---|
| e277e9d | 1.943 | 1.280 1.142 1.105 1.123 1.056 1.056 | 3,530 | 15.6 | 98 | 4,711 | 0.4% |
| 1c1f26a | 2.001 | 2.772 1.687 1.101 1.054 1.053 1.063 | 3,429 | | 77 | | 1.4% |
| f53da6b7 | 1.138 | 1.060 1.055 1.055 1.053 1.052 1.052 | 3,339 | 14.5 | 101 | 943 | 0.1% |
| e277e9d | 1.746 | 1.125 1.130 1.116 1.113 1.066 1.056 | 3,532 | 15.3 | 97 | 1,851 | 0.0% |
| 1c1f26a | 2.352 | 2.707 1.127 1.595 1.086 1.073 1.054 | 3,506 | | 77 | | 0.2% |
| f53da6b7 | 1.123 | 1.080 1.089 1.057 1.057 1.058 1.054 | 3,351 | 15.6 | 102 | 313 | 0.0% |
| e277e9d | 1.519 | 1.196 1.088 1.078 1.063 1.064 1.057 | 3,395 | 15.2 | 98 | 1,617 | 0.1% |
| 1c1f26a | 1.885 | 2.865 1.624 1.269 1.051 1.045 1.042 | 3,677 | | 77 | | 1.0% |
| f53da6b7 | 1.097 | 1.063 1.058 1.055 1.058 1.056 1.051 | 3,349 | 14.8 | 107 | 858 | 0.0% |
| The same, `--payload activations` | 0.843 | 0.746 0.738 0.736 0.731 0.727 0.729 | 2,323 | 22.1 | 101 | 3,650 | 0.2% |
| `real_bytes ecmp-degraded-256` | 2.083 | 1.246 1.133 1.159 1.114 1.295 1.254 1.216 1.207 | 4,085 | 24.7 | 94 | 4,194 | 0.5% |
| `real_bytes ecmp-cut-256` | 1.685 | 1.136 1.120 1.119 1.117 1.195 1.154 1.135 1.130 | 3,845 | 23.1 | 95 | 12,333 | 0.0% |

The last two first steps are worse than [at 9262a8ae](earlier-figures.md#05-beside-04), where they took 1.47 and 1.35. The cause was not traced.
In a rehearsal on a starved host, 1c1f26a had a median of 2.87.

## A training step

`training_peers`: the median and (the worst) milliseconds. The single runs are on the page in full.

| Round | Healthy: Timeweave | `spray-4` | Slow: Timeweave | `adaptive-4` | Stolen |
|---|---|---|---|---|---|
| 1 | 467 (481) | 580 (593) | 538 (573) | 799 (888) | 3.7%; 4.4% |
| 2 | 447 (460) | 532 (599) | 504 (563) | 790 (849) | 0.6%; 0.5% |
| 3 | 425 (447) | 486 (561) | 496 (539) | 799 (840) | 0.3%; 0.1% |

Only windows of four round trips were timed. The earlier 689 ms of `adaptive` may have been with eight, so the gain over the best peer may be overstated.

## Starting and recovering

```text
crowd
  registered 23.078, connected 1.259, idle share 0.212, reformed 4.511, back 4.14; 183 steps, the longest 0.012
launching --silence-s 2 --fault kill --fault kill --fault freeze --fault freeze-rack
  connected 4.16, first step 8.3, reformed 2.68 1.76 3.48 3.61, good step 5.34 2.78 4.48 4.44
launching
  connected 1.46, first step 4.5, reformed 2.36, good step 4.55
losses kill freeze cut freeze-root --racks 8 --servers 8 --silence-s 1 --rounds 2 (1.8% stolen)
                error       reformed    good step   planned step
  kill          0.31 0.21   0.54 0.47   0.66 0.60   1.29 0.69
  freeze        0.99 1.16   1.29 1.41   1.40 1.53   1.48 1.61
  cut           1.09 0.97   1.38 1.26   1.52 1.39   1.59 1.48
  freeze-root   1.21 1.16   1.53 1.43   1.65 1.55   2.30 1.65
first_token two-racks --steps 6, ms
  dispatch 40.1 (183.5), counts 13.0 (15.0), routing 33.3 (177.5), agent 7.4 (7.9)
  combine 10.1 (10.8), agent 8.2 (8.6), sum 29.8 (38.0)
```

## Small cases, side by side

These ran at once on separate cores, with at most 1.2% stolen. The page has the results of planning, the service, spares, overlap and the coordinator.
Time ran out before `sites-training` was planned, and before `service_jobs wide`. The long links took exactly what the next section gives.
Here is every step of the three outages, with the warm-ups in brackets:

```text
small-pods (1.32)
  1.22 1.17 1.16 1.17 1.18 1.16 1.14 1.15 1.22 1.15 1.14 1.16 1.16 1.16 1.17 1.16 1.17 1.18 1.28 1.19 1.17 1.18
  1.16 1.21 1.28 1.18 1.34 1.27 1.14 1.31 1.15 1.13 1.17 1.15 1.26 1.22 1.11 1.11 1.12 1.12 1.13 1.13 1.11 1.14
  1.31 1.21 1.18 1.20 1.20 1.19 1.18 1.19 1.18 1.19 1.48 1.49 1.32 1.23 1.32 1.28 1.26 1.31 1.24 1.35
small-rails (1.95 1.26)
  1.16 1.09 1.09 1.10 1.11 1.08 1.10 1.05 1.00 1.11 1.08 1.08 1.13 1.14 1.10 1.05 1.11 1.11 1.04 1.10 1.08 1.08
  1.12 1.08 1.05 1.10 1.17 1.07 1.07 1.12 1.12 1.11 1.08 1.18 1.17 1.17 1.05 1.16 1.11 1.08 1.03 1.09 1.09 1.12
  1.11 1.10 1.05 1.09 1.09 1.11 1.02 1.13 1.09 1.08 1.08 1.16 1.10 1.11 1.11 1.06 1.10 1.06 1.09 1.03
small-sites (4.14)
  1.68 1.51 1.42 1.40 1.11 1.23 1.20 1.29 1.28 1.29 1.94 1.99 1.41 1.44 1.61 1.32 1.43 1.76 1.54 1.47 1.26 1.33
  1.27 1.27 1.73 1.50 1.14 1.39 1.34 1.42 1.47 1.37 1.85 1.29 1.43 1.25 1.06 1.66 1.43 1.09 1.47 1.69 1.37 1.45
  1.31 1.23 1.65 1.58 1.45 1.28 1.16 1.26 1.15 1.17
```

The first step of `small-sites` is slower than 0.4.0's 2.41. Two cells of the planning table are slightly worse than the earlier ones, which were the worst of three runs on another machine:
`larchmont-bridged` reaches 1.0040 against 1.0038, and `cramped-bridged` takes 6.37 s against 6.3.

## Simulated, just before

These ran on dd7f1bc9, whose source differs from f53da6b7's only in the number of the store's format. Each is one run at real speed with random payloads, on one core of a busy machine.
`outages DIR` writes the workloads, and `simulated DIR/NAME --connect` runs them with no route known. **Bold** is a miss.

| Case | First step | Later steps | Target for the median |
|---|---|---|---|
| `pods-training --processor-factor 1`: 2,048 hosts, and a spine dies in the later step | 1.184 | 1.028 | 1.2 in that step |
| `sites-training --train-packets 10` | 1.185 | 1.234 1.105 **1.147** | 1.12 |
| `sites-5ms` | 1.600 | 1.227 1.225 1.225 1.228 1.227 | 1.3 |
| `sites-20ms` | 3.552 | 2.413 2.137 **2.114** 1.886 1.861 | 2.0 |

One worn host's ports set the bound of `pods-training`, so the dead spine hardly changes it. At 9f5722c6 its two steps took 1.079 and 1.013.

`simulated.table DIR quarter --seeds 1` is the main job with an uplink at 25%. The struck step took 1.041, the worst later one 1.066, and the worst on healing **1.093**, against 1.15, 1.08 and 1.08.

`callbacks --pods 12 --memory --late-s 3`, with scripted peers: an agent holds 12.8 MB idle, 18.7 in a step and 20.4 after faults, against 25. The coordinator holds 44.0.

## Planning, in a rehearsal

`planning table` ran once at 9f5722c6, on one or two cores that other work also used. So the times cannot be compared with [the earlier ones](earlier-figures.md#planning), but no row's ratio is worse.

| Workload | Ratio | Seconds | GB |
|---|---|---|---|
| small | 1.0000 | 1.30 | 0.18 |
| quarter | 1.0000 | 1.39 | 0.18 |
| quarter-degraded | 1.0010 | 1.43 | 0.19 |
| larchmont | 1.0006 | 1.85 | 0.22 |
| larchmont-degraded | 1.0006 | 1.38 | 0.23 |
| larchmont-worn | 1.0007 | 1.80 | 0.23 |
| larchmont-worn --chunks 64 --epochs 200 | 1.0006 | 5.38 | 0.99 |
| larchmont-experts | 1.0012 | 1.60 | 0.28 |
| larchmont-gather | 1.0001 | 1.32 | 0.22 |
| larchmont-worn-gather | 1.0040 | 1.16 | 0.20 |
| larchmont-worn-gather --chunks 64 --epochs 200 | 1.0019 | 32.83 | 1.13 |
| larchmont-worn-reduce | 1.0021 | 1.77 | 0.23 |
| larchmont-bridged | 1.0038 | 2.76 | 0.23 |
| torus | 1.0025 | 3.36 | 0.28 |
| torus-gather | 1.0030 | 1.23 | 0.22 |
| thin-gather | 1.0019 | 3.38 | 0.29 |
| cramped-reduce | 1.0027 | 2.44 | 0.26 |
| cramped-bridged | 1.0012 | 5.39 | 0.42 |
| worn-bridged | 1.0047 | 3.05 | 0.24 |
| worn-torus | 1.0034 | 4.21 | 0.28 |
| starved-torus | 1.0018 | 2.43 | 0.26 |
| eightfold-worn | 1.0011 | 35.60 | 1.59 |
| eightfold-worn-gather | 1.0005 | 8.64 | 0.56 |

In turn on two such cores, the all-gather of 64 chunks took 17.5 and 16.1 s with e277e9d, and 27.4 and 18.5 s with 9f5722c6. So that row may have become slower.
