# Reduce-scatter inside relay buffers

## The problem

Run backwards, an all-gather is a reduce-scatter. But a member of an all-gather forwards from its output
for free, while in the reverse a host holds a partial sum from its first arrival until it is sent on. With
1 GiB of data and buffers of 256 or 32 MiB, a flood that ignores this does not fit.

## Options

**Backpressure alone.** A host takes a chunk that it may have to pass on only if it has room. That can
deadlock, so one chunk's room is kept for the oldest undelivered chunk, which can therefore always move.
This makes every schedule valid, and is in the product. We expected it to degrade gently. It does not: once
buffers fill, only the oldest chunk moves, and new chunks keep them full. The worn cluster took 3.1-4.2
times the bound with 256 MiB buffers, and 9.3-9.8 with 32 MiB.

**Drop and replan chunks that get stuck**, or evict like a cache. Not built: a host may receive a chunk only
once, so on a torus an evicted chunk can be cut off from the hosts that still need it.

**A window (chosen, over backpressure).** A chunk leaves its origin only when the slowest member is within
so many bytes of it. Ratios on the worn cluster with 32 MiB buffers and 1 MiB chunks, by the rule for the next chunk:

| window | rarest of 16 | random | oldest |
|---|---|---|---|
| 32 MiB | 1.005 | 1.005 | 1.27 |
| 64 MiB | 5.28 | 1.002 | 1.25 |
| 128 MiB | 7.16 | 2.74 | 1.23 |

Random choice stands twice the window, but loses more at a narrow one where all hosts are tight (1.14
against 1.02 on the tidy cluster at 32 chunks), so one rule serves both collectives.

We then guessed that a window of one buffer could never fill it. Wrong: a host holds what *any* of its
receivers lacks, and each may lack a different window's worth. On a single switch, where all lag alike,
that window gave 2.2-4.0. The search now starts at half a buffer and doubles or halves while that gains;
the single switch plans to 1.001. A flood is abandoned once it passes the best finish so far, so jammed
trials are cheap.

## Small buffers

Chunks start at a 32nd of the smallest buffer in use. A few hosts with much smaller buffers than the rest would
force that on everybody (1.08 with one host in 16 at 1 MiB), so they only send and receive their own share,
if the bound allows (1.003-1.008). When every buffer is tiny, the planner sends directly, which took 3.2 times
the bound on 64 hosts with 64 KiB buffers.

## A larger call, with no controller

A group that cannot reach a controller borrows the schedule of another size. A reduce-scatter used to borrow
only from a larger one, for the buffers' sake. The check of the promises then met a float16 all-reduce during
a blackout (seeds 7304 and 7307). Its partial sums travel at twice the size, so it was the largest so far,
and it failed after 28 s.

| Option | Why not |
|---|---|
| Borrow the smaller one as it is | It cannot deadlock, but the sums in transit grow with the call and pass the buffer |
| Borrow it only if they fit | Still fails with 256 KiB buffers, as in seed 7307 |
| Send every block straight to its owner | An unverified schedule |
| **Run the smaller one in passes** | Chosen. Each pass takes an equal part of every chunk, under the same credit |

The passes are as few as the tightest buffer allows, so with usual buffers there is one. Their sends are
limited to 65,536 a host, or a barrier's schedule could be asked to carry a gigabyte through tiny buffers.
