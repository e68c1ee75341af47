# One schedule for counts that change at every step

Agents scale a schedule for uniform counts to each step's matrix. With Zipf-popular experts one host receives six times the mean, so that host's 255
chunks must be evenly spread on their own. A plan that balances only the totals is not.

`python -m benchmarks.varying_counts` runs the schedule as a fluid on the worn 256-host cluster, with the matrix's columns shuffled at each step. The table gives
median / p99 of the busiest link's time over that step's own bound.

| Job | Planned for uniform counts only | Spread |
|---|---|---|
| 256 hosts, 200 steps | 1.053 / 1.164 | 1.018 / 1.091 |
| 8 scattered hosts, 100 steps | 1.054 / 1.290 | 1.005 / 1.033 |
| 5 scattered hosts, 100 steps | 1.031 / 1.281 | 1.001 / 1.030 |

## Over links

If each host's bytes are scaled at random, a link's variance is the sum of the squares of each host's bytes on it. `spread.py` minimises that, over the rate,
while a Lagrangian holds the uniform totals at their optimum. It costs about 0.3 s at 256 hosts.

The first version had a p99 of 1.18. The bad steps had a busy host with one weak port, in a rack whose two leaves are uneven the other way: the rack needs
its hosts to lean on one leaf, and they all leaned equally. Now the hosts with the weakest ports lean last. I first put that weight on all of such a host's links, and
a 64-host cluster went from 1.02 to 1.14: a hot receiver in a fast rack must be even on the *slow* racks' uplinks too. The weight is now on ports only. Doubling it does not move
the p99, which misses our aim of 1.08.

## Over time

`evenness.py` gives each host a private copy of the links behind its ports, and evens those over the epochs. Medians, on the healthy cluster and then the worn one:

| Measure | Without | With |
|---|---|---|
| Links queue what they cannot carry at once | 1.025, 1.042 | 1.015, 1.034 |
| Every epoch waits for its busiest link | 1.147, 1.198 | 1.079, 1.139 |

I expected the second row to approach the totals, and no weight or sharpness moved it. The likely floor is the chunk: one hot chunk is an eighth or more of an
old uplink's epoch, and some uplink has one in every epoch. Only several chunks for each pair would smooth that, at a frame each. Agents do not stop between epochs, so the first row is
the closer model, and we kept one chunk a pair.
