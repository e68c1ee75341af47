# Long links

## The problem

Between two sites, healthy steps took 3.5 times the bound at a round trip of 5 ms, and 13 times at 20 ms. The long links were rated at 2 to 35% of their rate.

Unless said otherwise, figures are times over the bound in single simulated runs at real speed, with queues of 1 MiB and no route known. The shapes are `benchmarks.fabrics.sites`,
with an all-to-all of 128 MiB a rank. *Large* has 32 hosts and fibres of 153 and 389 Gb/s. *Small* has 8 hosts and fibres of 39 and 97, and the constants were tuned on it. Both have a bound of 127 ms.

The floor is not 1. A step waits one round trip for the go-ahead, half for its last frame, and one or two to commit. That makes about 1.12 at 5 ms and 1.5 at 20 ms.

## What Linux does

Measured on loopback with Reno and segments of 8,948 bytes, by `TCP_INFO`:

- A new connection is offered 62,636 bytes, which is less than a frame of 64 KiB.
- A window of 207 packets stayed at 207 through 2 s in which 80 bytes left every 100 ms. With a gap of 300 ms, 326 fell to 10.

So pings keep a connection warm, with no sysctl. The simulator now has that first offer, a limit of 3 MiB (half of `tcp_rmem`'s usual 6 MiB), and Linux's rule that only a window in use grows.
BBR was not tried: an unprivileged user may choose it only where the operator has allowed it.

## The design

A queue of 1 MiB is 25 µs of such a link, and a round trip is 200 to 800 times that. No window can keep that queue short. So long frames are in no link's window, and keep to the timetable alone.
They take a *sheaf* of connections; `pump/native/sheaves.c` has the rules.

| Each change, in order | 5 ms | 20 ms |
|---|---|---|
| Before, large | 3.5 | 12.9 |
| Sheaves, pings, 6% headroom, and no sample from a frame that TCP held up; large | 1.23 | 4.1 |
| Waiting frames keep their gaps, stalled strands give theirs up, and advice never moves a timetable forward; small | 1.24 | 1.87 |
| A later version of that, with and without the rule on advice; small | 1.25, 1.23 | 1.73, 2.47 |

| Tried at 20 ms, small, where 1.87 was the start | |
|---|---|
| 50 kB or 200 kB a strand, in place of 100 | 2.01, 1.83. The second needs 40% fewer connections, and was kept |
| Waiting frames catch up at 1.05 times the pace, in place of 1.25 | 2.02 |
| 15% headroom | 1.77 with no loss at all, but 5 ms would pay it in full |

**Unequal fibres need no weights.** The first plan was a weight for each connection, lowered with each loss. TCP's own windows do it: a strand on the thin fibre is halved and gets fewer frames,
and it widens again only if it is overfilled, which happens only when no strand has room.

**A shape that was not tuned to failed.** With 4 hosts at 12 ms, steps took 1.9 even with static routes, since few senders get frames of 256 KiB, which no halved window holds.
Frames of 60 KiB gave 1.37, of which 0.3 is round trips. Hashed, that shape varies from 1.44 to 1.78, as losses on the thin fibre go on.
Overfilling the strand whose last loss is oldest took its median from 1.64 to 1.59, which is within the noise.

**Strands must keep their ports.** When silent ones were dialled again from any port, all ended on the fibre that lived. Steps then stayed at 3 (5 ms) and 6 (20 ms) after the other had healed.
With their ports kept, the second step after it took 1.27 and 2.0.

## Evidence

A frame that found no room, rode a new connection, met a loss or was sent twice gives the coordinator no sample, and is not reported overdue while its sheaf answers.
It does count once a warm sheaf is three round trips behind, or a slow link with a short queue would never be named. Beside a fibre at 25%, steps took 1.11 to 1.18 at 5 ms with that rule, and 1.16 to 1.23 without.

## Sums

A reduce-scatter granted room for 1.5 times its schedule's peak, which a round trip of 10 ms drains. Adding two round trips to each sum's stay took 16 hosts from 6.2 to 2.85, at a bound of 57 ms.
Healthy ports are still rated slow there.

## Results

| Median of the steps after the first | Now | 0.4.0 |
|---|---|---|
| Large at 5 ms; at 20 ms | 1.23; 1.78 | 3.5; 12.9 |
| Not tuned to: 24 hosts at 2 ms; 24 at 10 ms; 12 at 50 ms | 1.11; 1.37; 1.37 | |
| Real sockets and random bytes on four cores: 4 hosts, fibres of 1 Gb/s, 80 ms | 1.15 | 1.98 |
| The same at 4 Gb/s and 20 ms, which those cores cannot carry | **2.97** | 2.14 |
| Real sockets, 6 hosts at 40 ms, with a fibre cut for five steps | 1.17, and 1.47 at worst | |

Each is one run, and the first row's earlier figures are from just before this work. Where processors are short, nothing is lost, so windows grow until 30 MB of one sheaf wait in sockets.
A limit on a sheaf's bytes in flight is the likely cure, and has not been tried.

A training job on 32 hosts whose fibres have a round trip of only 80 µs, and are cut and flap, takes 1.50 at a slowdown of 1,000. Taking those fibres for long gave 1.49, so sheaves are not what it lacks.

## A training job's mix

[Its own entry](training-mix.md) has the causes, which were found later.
Skewed expert groups beside strided reduce-scatters, on 64 hosts in two sites 1 ms apart, take 2.1. **They take 1.75 to 1.83 with no long link at all**, and the experts alone take 1.10.
Hosts fall behind their timetables at popular hosts' ports. These were tried with no long link, from 1.83, and none was kept:

| | |
|---|---|
| A link's window is the sum of all open steps' windows. Each step now holds all bytes in flight against its own alone | 1.69, but 15 healthy links were rated slow |
| A drain ignores the bytes that wait in hosts. It now counts all hosts' against the few busy links | 1.77 |
| Both | 1.61, with 24 links rated slow |
| Queues of 16 MB | 1.50 |
