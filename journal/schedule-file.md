# The schedule file

A publish writes the file to a majority of controllers, so both its size and its encoding time
count. It must also be deterministic, since its hash is its version, and safe to open when it comes
from a stranger.

Megabytes and seconds to encode, single runs on a shared 32-core machine:

| Encoding | all-to-all, 74 k sends | torus, 1.2 M | reduce-scatter, 4.2 M |
|---|---|---|---|
| `.npz` | 7.3, 0.02 | 41.8, 0.06 | 134.3, 0.22 |
| `.npz`, deflated | 1.0, 0.28 | 4.2, 0.80 | 48.5, 9.08 |
| `.npz` under Zstandard level 1 | 0.9, 0.05 | 5.8, 0.17 | 48.3, 0.76 |
| blocks of byte planes, plain or differenced (until d2c6513) | 1.1, 0.01 | 9.1, 0.06 | 35.0, 0.18 |
| **the same, or whole values, chosen by a sample** | 0.6, 0.02 | 5.1, 0.07 | 35.0, 0.19 |

We expected byte planes to win everywhere. They lose on a grid of epochs, where a few long times
recur and splitting them into planes hides the repeats. So each block tries three layouts on its
first 4,096 values. Blocks also compress on several threads, and their sizes are known before they
are inflated.

In continuous time, 33 of the 35 MB are the send times, which are close to random. Storing durations
in place of ends might save a few; we have not tried it.

The price of a compression library is that its next release may encode the same schedule to other
bytes. That gives a new version for an equal schedule, which costs a copy and breaks nothing.
