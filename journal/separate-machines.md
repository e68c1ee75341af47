# Separate machines

## The problem

Every figure so far came from one kernel: one clock, Reno, shapers that we wrote, two ports a host and
cores to spare. We ran the documented commands on one-core virtual machines with 4 GiB each, in four
sites 6 to 20 ms apart, with three controllers under TLS and caps set from outside. The kernel's TCP was
BBR. Traffic crossed user-space tunnels on the same core, and the machines shared busy hosts, so every
figure here varies from run to run. Each is from one run.

## What held

No byte was wrong and nothing hung. In one run of 75 steps on 32 hosts:

| Fault | Outcome |
|---|---|
| A host loses power | Reported in 0.4 s. It was readmitted later |
| A host pauses for 8 s; the leading controller is killed | No failed step |
| A port falls to 20%, unannounced | Measured as 0.200. Steps settled at 1.2 times the new bound |
| A site is cut off; the root pauses for 35 s | Reported in 20.0 to 23.4 s. The rest went on, and all came back |

That run came before the speed fixes below, and has not been repeated since.

## What was slow: our own alarms

With ports of 200 and 80 Mb/s, fault-free all-to-alls took 1.02 to 4.1 times the bound.

The first guess was BBR, since the stand-in uses Reno. It was wrong: Reno gave 1.22 to 1.26 and Cubic was
no better than BBR. Turning blame off was the experiment that told: a cold first step fell from 7.5 s to
3.9 s. A port that is planned to be full never drains a backlog, so healthy ports do get shunned, and
three things made that dear.

| Cause | How it showed | Fix |
|---|---|---|
| Trains that crossed each other | Readings of exactly 0.50 and 0.33, each causing two replans | A probe's ceiling is divided among the trains on each link |
| A train sized for a 10 Gb/s uplink went through an 80 Mb/s port | Wide links were shunned, and their frames relayed through full ports | A train is sized by its route's narrowest link |
| A shunned port may have only 256 KiB in flight | With one port and a long round trip, that stalls the host. Once, at 207 hosts, it failed a step | Punctual frames widen the gate, and a host's only port is narrowed only once measured |

| 32 hosts: median, worst ratio | Before | After |
|---|---|---|
| All-to-all, 32 MiB a host | 1.43, 4.1 (75 steps, with faults) | 1.16, 1.29 (10 steps) |
| All-gather | 1.42, 1.44 (3 steps) | 1.06, 1.08 (5 steps) |
| Reduce-scatter | 1.06, 1.07 (3 steps) | 1.04, 1.08 (5 steps) |

Leaving blame off would be simpler, but the lowered cap would then never be found. Not built: calling a
frame late only if its delay grows quickly. It would tell 85% of a rate from 25%, and would delay every
real repair.

## Full size

We could get 207 machines, not 256. Each sent and received 1 GiB a step, for 1,656 ranks.

| Ports (Mb/s) | Bound | Result |
|---|---|---|
| 400 and 200, first try | 43.1 s | Failed: the root declared every host silent |
| 200 and 100 | 86.1 s | 1.08 and 1.10, and one failed attempt: the gate above |
| 400 and 200, after the fixes | 43.1 s | 1.18 and 1.26; no failure; the largest agent took 90 MB |

The processor was the limit. The root's core had no idle time, and its agent got about a tenth of it; the
tunnel, the machine's own services and other tenants took the rest. Every host was late and said so five
times a second, while the root read 64 datagrams between passes over 200 connections. Its socket dropped
47,000, and we infer that those it read were too old to count. It now empties that socket first, and
late reports have an allowance that shrinks as the group grows.

## Other faults found

- `--mtu` was dropped when controllers started with no topology, which is the documented order.
- Sites on a flat network must be described as ECMP, which turned blame off. It now stays on where no
  switch has a choice.
- An agent crashed on a slice from an older controller. It now logs the cause and waits.
- The benchmark never readmitted a restarted host, and kept its old buffers after a failure until the
  machine ran out of memory.

## Left open

- Caps between sites. Ours gave each busy sender an equal share, which no link in a topology describes.
  Plans that relay round a thin site link ran at 1.18 to 1.25 with blame off, and at 1.2 to 5.1 with it on,
  before the fixes. We did not run them again.
- One train cannot measure a link wider than the ports on its route, so such a link is seen to be slow only
  once it is slower than they are.
- Healthy ports are still shunned now and then: 12 times in 23 steps, though with no replan.
