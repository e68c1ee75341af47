# The figures of 0.7.0 with real bytes

These are the runs behind [the page of figures](../docs/benchmarks.md), which has their commands. 0.7.0 is commit 8f576795, and 0.6.0 is 737945c3. No byte was wrong.
Fresh virtual machines ran them, each with 32 cores (AMD EPYC) and Linux 6.18. "Withheld" is the share of the processor time asked for that the host gave to other tenants.

The plan was three runs of every case, in turn with 0.6.0. The first rounds on two machines were starved and slow, and time ran out, so most small cases have one or two runs. No run was left out.

## The main job

| Version | First step | Later steps | Busy cores | Agent, MB |
|---|---|---|---|---|
| 0.6.0 | 1.135 | 1.065 1.059 1.060 1.060 1.058 1.068 | 16.7 | 104 |
| 0.7.0 | 1.120 | 1.059 1.055 1.056 1.056 1.055 1.058 | 16.3 | 104 |
| 0.6.0 | 1.115 | 1.063 1.056 1.052 1.052 1.054 1.054 | 15.5 | 103 |
| 0.7.0 | 1.113 | 1.059 1.056 1.054 1.052 1.053 1.055 | 14.5 | 104 |
| 0.6.0 | 1.112 | 1.072 1.067 1.061 1.054 1.054 1.050 | 14.5 | 102 |
| 0.7.0 | 1.109 | 1.054 1.054 1.054 1.055 1.055 1.055 | 15.8 | 105 |
| 0.7.0, packed | 0.817 | 0.739 0.736 0.735 0.728 0.729 0.732 | 21.7 | 104 |
| The same | 0.791 | 0.736 0.729 0.733 0.734 0.727 0.726 | 21.4 | 104 |
| The same | 0.806 | 0.735 0.735 0.738 0.728 0.726 0.725 | 21.3 | 105 |
| 1c1f26a, 12% withheld | 4.63 | 3.87 3.73 1.53 1.37 1.66 1.20 | | 80 |
| 1c1f26a | 2.26 | 2.35 2.51 1.06 1.05 1.05 1.05 | | 76 |
| 1c1f26a | 2.11 | 1.28 1.23 1.07 2.29 1.05 1.05 | | 77 |

## Behind ECMP switches

| Case and version | First step | Median | Worst | Withheld |
|---|---|---|---|---|
| `ecmp-degraded-256`, 0.7.0 | 1.128, 1.116, 1.130 | 1.155, 1.150, 1.161 | 1.249, 1.206, 1.235 | 0% |
| 0.6.0 | 1.974, 1.329, 1.676 | 1.222, 1.185, 1.210 | 1.859, 1.696, 1.728 | 3%, 0%, 0% |
| `small-pods`, 0.7.0 | 1.12, 1.16, 1.27 | 1.137, 1.140, 1.141 | 1.44, 1.74, 2.84 | 19%, 16%, 0.5% |
| 0.6.0 | 1.41, 1.30 | 1.267, 1.171 | 1.78, 1.48 | 35%, 0% |
| `small-sites`, 0.7.0 | 2.70, 3.92, 3.89, 2.49 | 1.453, 1.501, 1.382, 1.352 | 2.56, 2.22, 2.11, 1.63 | 19%, 16%, 0.5%, 0% |
| 0.6.0 | 2.54, 2.56, 3.92, 2.43 | 1.648, 1.275, 1.336, 1.317 | 2.44, 2.23, 2.24, 2.16 | 35%, 0%, 0.5%, 0% |

On 256 hosts, 0.7.0 dropped 5 to 11 packets a step, and 0.6.0 dropped 164 to 412. Both kept 22 to 24 cores busy. Two untimed steps of 0.6.0's first run took 2.5 and 3.6.
`overlap` and `spares` ran beside the first two runs of the small cases, and lost the same shares. The last two runs of `small-sites` had both versions side by side.
In `small-pods`, the step in which a leaf dies took 1.44, 1.49 and 2.84, and in 0.6.0 it took 1.32 and 1.29. The cause was not sought.

## Beside the peers

The page has every run of `training_peers`. The two with a slow uplink took 510 (539) and 529 (756) ms, beside 736 (865) and 816 (840) for `adaptive-4`.
Each windowed peer tried four and eight round trips, and the better stands. In the starved round, which included `launching`, 0.7.0 lost 31% and 0.6.0 lost 49%.

`beside_gloo --shared`: microseconds, the ratio to Gloo, and that ratio in shared memory. The last column is a dispatch with its combine.

```text
hosts size    all-to-all        all-gather        reduce-scatter    all-reduce        experts
4   4KiB       661 0.70 0.61     548 0.32 0.26     509 0.12 0.10     494 0.11 0.12    1189
4   64KiB      578 0.72 0.58     686 0.40 0.26     509 0.14 0.15     865 0.22 0.19    4656
4   1MiB      1042 0.93 0.80    1284 0.72 0.54    1380 0.32 0.23    2789 0.76 0.70    7534
4   16MiB    14611 0.97 0.59    9816 0.58 0.52   14070 0.38 0.28   31769 1.31 0.89
4   256MiB  131534 0.70 0.45  109631 0.25 0.19  161440 0.16 0.12  368528 0.74 0.67
8   4KiB       816 0.46 0.48     909 0.27 0.20    1021 0.13 0.10    1356 0.18 0.15    1843
8   64KiB      906 0.52 0.42     918 0.25 0.19     950 0.12 0.10    1769 0.18 0.16    6869
8   1MiB      2377 1.02 0.75    2346 0.46 0.39    2905 0.23 0.20    5191 0.47 0.42   11896
8   16MiB    22813 1.23 0.65   17769 0.55 0.47   23827 0.41 0.41   44932 0.96 0.92
8   256MiB   stopped at our limit of 150 s for all sizes

4   4KiB       492 0.58 0.49     536 0.28 0.24     671 0.17 0.12     650 0.17 0.15    1421
4   64KiB      658 0.72 0.58     755 0.45 0.29     514 0.14 0.14    1022 0.26 0.19    4455
4   1MiB      1078 0.96 0.74    1211 0.59 0.52    1528 0.34 0.25    2632 0.63 0.63    8060
4   16MiB    11928 0.87 0.65    9335 0.51 0.49   12150 0.43 0.35   22481 0.91 1.00
4   256MiB  122704 0.62 0.43  129249 0.27 0.21  168157 0.25 0.22  335302 0.82 0.75
8   4KiB       829 0.54 0.41    1034 0.30 0.23    1045 0.15 0.10    1520 0.21 0.14    2006
8   64KiB      902 0.60 0.48    1058 0.28 0.20    1077 0.15 0.11    1684 0.17 0.14    6694
8   1MiB      2387 1.07 0.83    2383 0.46 0.35    3071 0.27 0.15    5293 0.44 0.39   13322
8   16MiB    18423 1.02 0.67   18655 0.58 0.63   22215 0.44 0.36   44367 1.05 0.93
8   256MiB  232434 0.86 0.59  199546 0.38 0.26  229267 0.34 0.26  393098 0.87 0.83
```

`unshaped --hosts 8 --steps 100`: median microseconds, and (the 99th percentile).

| Version, withheld | Size | `group.empty` | Plain arrays | PyTorch | Gloo | Open MPI |
|---|---|---|---|---|---|---|
| 0.7.0, 0% | 4 KiB | 1,355 (2,693) | 1,250 (2,770) | 1,577 (2,938) | 1,424 (8,046) | 202 (295) |
| | 16 MiB | 11,636 (30,073) | 15,311 (29,332) | 13,973 (15,582) | 12,477 (14,463) | 12,002 (14,020) |
| 0.7.0, 8% | 4 KiB | 1,730 (3,112) | 1,697 (4,463) | 2,163 (4,159) | 1,891 (7,792) | 297 (2,354) |
| | 1 MiB | 3,968 (10,086) | 4,436 (11,361) | 4,851 (7,091) | 3,234 (7,933) | 1,600 (2,498) |
| | 16 MiB | 33,696 (63,543) | 34,189 (62,562) | 19,748 (38,665) | 13,693 (16,686) | 13,507 (17,053) |
| 0.6.0, 18% | 4 KiB | 5,269 (11,368) | 5,513 (14,128) | 2,472 (3,599) | 1,576 (7,557) | 272 (815) |
| | 1 MiB | 8,160 (15,515) | 5,111 (7,048) | 5,265 (8,273) | 2,451 (7,909) | 1,596 (2,295) |
| | 16 MiB | 25,227 (43,894) | 32,443 (47,920) | 23,736 (68,238) | 16,682 (24,162) | 17,290 (22,850) |

`one_agent` and `real_bytes ladder-4` followed in those starved rounds. With its default steps, the latter passed our limit of 50 s in both versions.

## Starting and recovering

```text
launching, 256 hosts       connected  first step  good steps after kill, kill, freeze, freeze-rack
  0.7.0                    1.70       2.26        1.61 1.51 3.37 3.30
  0.7.0                    1.54       2.05        1.67 1.59 3.22 3.34
  0.7.0, 31% withheld      2.16       3.03        5.37 10.72 7.07 13.95
  0.6.0                    1.66       4.85        4.27 2.76 4.09 4.23
  0.6.0, 49% withheld      ended with an error: a host was silent for 2.3 s
launching --hosts 512
  0.7.0                    8.59       10.91       8.90
  0.7.0                    10.89      12.76       7.77
losses, 64 hosts           error      reformed    good step
  kill                     0.45 0.48  0.91 0.66   1.09 0.74
  freeze                   1.10 1.05  1.53 1.43   1.62 1.56
bad_day --seed 1           each, s    after 20 s  replaced, s  s a day
  dead-host                0.00       107%        1.7          0
  frozen-host              22.29      76%         23.3         3
  late-rank                11.53      64%         -            302
  starved-agent            1.63       108%        11.0         2
  pausing-host             11.22      91%         12.4         91
  slow-ports               6.42       100%        14.9         11
  lossy-ports              1.48       92%         10.3         168
  dead-switch, flap, lost-controller: 0.00, at 104 to 109%
```

`bad_day late-rank` then ran alone with seeds 801 to 803, on four Xeon cores with the source of a7f443df. The host was replaced in 15.7, 11.5 and 12.5 s.

## Figures that these replace

[Those of 0.5.0](final-figures.md) are of commit f53da6b7. It took 2.36 ms for PyTorch's 4 KiB in `unshaped`, and 17.4 for 16 MiB. `losses` took 0.60 to 0.66 s after a kill, so that has become slower.

Three seeds of `bad_day` at b93af826 kept 99.8, 99.9 and 99.95% of the day, and replaced the late rank's host in 13 to 14 s. They also left four healthy hosts whose ports were wrongly rated slow, and the rule was then tightened.
0.6.0's column on the page is from two runs of that time. A third was left out, since the machine was short of processors while it timed the healthy job.

0.5.0 (b20da969) and 0.6.0 (42bedf8c, unless a row names another commit) ran in turn, three times each:

| Case | 0.5.0 | 0.6.0 |
|---|---|---|
| The main job with `--steps 5`: median | 1.057 to 1.061 | 1.056 to 1.065 |
| Its worst step | 1.070 to 1.076 | 1.066 to 1.078 |
| `client_cost`, at ee681267: a call on plain arrays, us | 51 to 61 | 62 to 65 |
| An all-reduce under PyTorch there, us | 179 to 183 | 198 to 204 |
| `run_cost --rounds 1`: a step under `run`, us | 1,093 to 1,538 | 879 to 1,496 |
| `commit`: a root's step on 256 hosts, ms | 5.9 to 10.2 | 5.9 to 8.0 |
| `losses kill --rounds 1`: to the error, s | 0.08 to 0.27 | 0.33 to 0.36 |
| To the next good step, s | 0.37 to 0.39 | 0.45 to 0.50 |
| `spares kill --job spare --rounds 1`: to a new step, s | 0.88 to 1.29 | 1.82 to 2.51 |
| `replication 300`, at bb6a107e: a lone controller's commit of 1 kB, ms | 1.2 to 1.4 | 1.1 to 1.3 |
