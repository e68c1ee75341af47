# Relays in all-to-all

A relay stores a whole chunk before it passes it on, inside a finite buffer. Early experiments, which fixed two chunk sizes
and tuned the epochs for each workload, left three cases open.

| Workload | Early experiments | Now, with no tuning |
|---|---|---|
| spare cables | 1.007 | 1.004 |
| torus | 1.008 | 1.003 |
| worn torus | 1.03 | 1.003 |
| worn, with spare cables | 1.07 | 1.005 |
| spare cables, 32 MiB buffers | 1.27 | 1.001 |

## Decisions

- **A buffer is one more row of the grid**, under the same potential as the links, with a hard limit on top.
- **The buffers set the epochs.** A chunk stays for at least two epochs, so a relay that passes on B times its buffer needs over 2B of them. With 32 MiB
  that is about 550, and chunks are cut to match. I had planned a second grid of coarser epochs for direct chunks, and a list scheduler
  in continuous time for tori. The first run showed that splitting on demand needed neither, so I built neither.
- **Latency.** A gap of 10 us after each of 550 epochs would cost 2.6%. Where gaps would cost over 0.3%, a relayed chunk skips an epoch instead,
  which takes half as much buffer again.
- **Very small buffers.** In the static flow a buffer is a link whose rate is its size times the refills that a plan can afford, so traffic avoids such relays
  where it can. Where it cannot, one round of at most 2,048 epochs is planned and repeated. A one-byte buffer works, at half the link's rate.
- **Try without relays first.** That search is cheaper, and a flow with relays always contains a trickle of useless ones.

## What is left

Paths are frozen before time is considered. If a bottleneck's traffic all lies deep in its paths, the link idles while the pipeline fills and drains, and only more epochs help:
a skewed 6 x 6 x 6 torus packs to 1.093 in 64 epochs, 1.039 in 256 and 1.011 in 671, and planning takes 20 s. A permutation on the 16 x 16 torus stops at
1.07 on the planner's budget, and reached 1.04 with four times the epochs.

I expected epochs of unequal length, short at both ends, to remove most of that. They gained 2 points on a full mesh and almost nothing on tori. They stay, since they cost ten lines.
