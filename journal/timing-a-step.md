# How `bench` times a step

## The problem

The figure of interest is a few percent above the bound, on a machine where 256 agents, 256 rank
programs and the links themselves share 32 cores. Every byte must be checked with fresh data, and
that work must neither enter the time nor slow a step that is still running.

## Starting together

Both ways are in the tree. On `examples/small` at 128 KiB and slowdown 1000, 12 steps each:

| | p50 | worst |
|---|---|---|
| a conductor names a start time on the shared clock; last call to last return | 428.5 ms | 430.6 ms |
| a barrier through the group; the longest that any rank spent in the call | 431.5 ms | 447.1 ms |

A barrier releases ranks a route's latency apart, crosses the links that are being measured, and
fails when they do. With the conductor, calls were 1.3 ms apart and steps 28 ms apart. It talks over
a Unix socket that no fault reaches, so it also sees what each rank heard during a partition, and it
times the baselines in the same way. `bench` uses it. The barrier remains for real machines, which
share no clock.

Filling, calling and checking are separate phases, so an early finisher's check cannot take a core
from a late one's step. Bounds are computed after the run for the same reason, from a log of the
links' rates.

## Fresh data

A receiver must work out 16,384 blocks a step from their sender, receiver and step. CPU for one host
of 256, at 8 MiB:

| | to fill, and again to check |
|---|---|
| a seeded generator for each block | 309 ms |
| windows of one random pool, placed by a hash | 5.5 and 6.1 ms |

The first would put 5 s between steps of 3 s. Adding a key to a fixed table is cheaper still, but
blocks of any byte length leave it 256 variants. A misplaced window passes once in 2^20.

Sums use float32 integers small enough to be exact in any order, so the check needs no schedule.

## Baselines

They get one rank a host and packed buffers, which favours them. The first guess was that "all at
once" would be the natural blind sender for the demo. On `examples/small` at 256 KiB it took 6.7 to
7.8 s, against 3.0 to 3.5 s for pairwise rounds and 0.78 s for the bound; an even split over the
uplinks explains only 2.5 s. The likely cause is that a slowdown stretches a full queue to seconds
and leaves TCP's timers alone. The demo shows pairwise rounds, and the manual says why.

Open MPI is called through `ctypes`, so nothing has to be built. `mpirun` hung at first: it tried to
resolve the made-up host names from inside a namespace that has no resolver.
