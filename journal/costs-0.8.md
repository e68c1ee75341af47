# What the fixes of 0.8.0 cost on the data path

94b63813 (0.7.0) and 34249bc2 ran in turn, three times each, on an idle machine of 32 cores. The first four rows are `benchmarks.transport`, and the rest are `benchmarks.short_calls 4KiB --gap-ms 0 --turns 3`.
The later fixes to marks, slewed clocks, many waiting calls and the windows of short calls are not in these runs.

| | 94b63813 | 34249bc2 |
|---|---|---|
| All-to-all behind ECMP switches on 8 shaped hosts, over its bound | 1.070, 1.096, 1.115 | 1.090, 1.102, 1.110 |
| 64 MiB among 4 unshaped hosts, by datagrams | 34.8, 35.5, 36.4 ms | 32.5, 33.5, 35.3 ms |
| 64 KiB, by datagrams | 0.90, 1.00, 1.09 ms | 0.96, 1.06, 1.15 ms |
| 64 KiB, by TCP | 0.70, 0.81, 0.86 ms | 0.72, 0.87, 0.95 ms |
| A 4 KiB all-to-all on plain arrays | 308, 328, 379 us | 319, 325, 366 us |
| The same through PyTorch | 531, 543, 617 us | 596, 640, 653 us |
| A 4 KiB all-gather through PyTorch | 557, 590, 598 us | 614, 621, 646 us |
| A 4 KiB all-reduce through PyTorch | 628, 640, 654 us | 606, 682, 709 us |

Short calls through PyTorch take 5 to 18% longer, probably since every call now [holds its tensors' memory](marks.md). The medians of 64 KiB are 6 to 8% higher, which is inside the runs' own spread. Large steps are unchanged.
[The controllers' costs](wide-reform.md#figures) were measured apart.
