# Separate machines

## The problem

Every figure so far came from one kernel: one clock, Reno, shapers that we wrote, two ports a host and
cores to spare. We ran the documented commands on one-core virtual machines with 4 GiB each, in four
sites 6 to 20 ms apart, with three controllers under TLS and caps set from outside. The kernel's TCP was
BBR. Traffic crossed user-space tunnels on the same core, and the machines shared busy hosts, so every
figure here varies from run to run. Each is from one run.

## What held

No byte was wrong and nothing hung. In one run of 75 steps on 32 hosts (709129a):

| Fault | Outcome |
|---|---|
| A host loses power | Reported in 0.5 s. It was readmitted later |
| A host pauses for 8 s | No failed step |
| The leading controller loses power, and returns with an empty disk | No failed step. It was ready again, as a follower |
| A port falls to 20%, unannounced | Measured as 0.21 and 0.20. The next step took 1.19 times the new bound, and later ones 1.01 to 1.03 |
| A site and its controller are cut off; the root pauses for 35 s | Reported in 20.2 to 23.4 s. The rest went on, and all came back |
| The root loses power | 10 hosts heard within 0.8 s, and 21 only when its agent restarted, after 13.6 s |

The last was a bug that one machine could not show. A killed process's connections are reset by its
kernel, but a machine without power closes nothing. Hosts with nothing left to send to the root knocked,
found a connection already open, and so were never refused. A knock now makes the kernel send a keep-alive
(658c48e), and three more losses of a root each reached every host within 1.8 s. We did not dial a second
connection, since those would fill a paused agent's backlog. A machine that stays dark still takes 20 to 26 s.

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

## What is still slow: lost packets on full ports

Since links are judged by what they deliver, 43 healthy steps shunned none. Yet an all-to-all takes either
1.02 times the bound or 1.1 to 1.25. Frame logs show the last frame leaving at the same moment in both. In
the slow steps a few frames on the full ports take 0.3 to 0.9 s, where the rest take 0.1 s, and TCP counts
resends and timeouts. We infer that the cap's queue overflows, and that a flow of a few frames a second
is slow to repair the loss. A late frame then opens a trial, whose probes join the same queue.

| 32 hosts on ed00cdf, 10 to 20 steps each | Median | Worst |
|---|---|---|
| Unchanged, three runs | 1.08 to 1.16 | 1.25 |
| Cubic; Reno | 1.12; 1.18 | 1.23; 1.21 |
| A lead of 96 KiB, not 320 | 1.11 | 1.22 |
| A trial's probes wait for its first review | 1.13 | 1.20 |
| Both | 1.10 | 1.24 |
| No trials at all | 1.05 | 1.12 |

Only the last is outside the spread between runs, and it would find no slow link. We kept none.

## Full size

### First, on 207 machines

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

### Then on 256

All 2,048 ranks, 1 GiB a machine, on 14f6373 with the keep-alive. Of 1.9 TB checked no byte was wrong, no link was
shunned, and the largest agent took 81 MB.

| Ports (Mb/s) | Bound | Result |
|---|---|---|
| 400 and 200 | 43.1 s | 1.28, 1.31 and 1.18 |
| 200 and 100 | 86.2 s | 1.08 and 1.10 |

At the higher rates the one core was the limit again. The median machine had 3% of it idle and 29% stolen,
and its agent used 10%. On the last host to finish, the tunnel used 30%. At half the rates a third of the
core was idle, and the last hosts were mostly those with full ports, as on 32.

The very first attempt failed: many tunnels to one new machine carried nothing for a while. The error
named that host, and the repeat succeeded on all 256.

## The same again, on c9a7517

The earlier runs' topology had not been kept, so we wrote it again: four sites of 8, three at 200 Mb/s and one
at 80, with an MTU of 60,000. An all-to-all now took 1.30 times the bound, where we had seen 1.08 to 1.16.
We guessed at a regression, and were wrong: 658c48e gave the same on the same machines.

Next we left the caps alone and lowered the ports' rates in the topology, so that only the pace changed.
Ratios are to the bound at the full caps, over 15 steps.

| The topology's rates, of the caps | Median | Worst |
|---|---|---|
| 100%, on 658c48e | 1.30 | 1.73 |
| 100%, twice | 1.32 and 1.30 | 1.68 and 1.57 |
| 99% | 1.27 | 1.42 |
| 98% | 1.23 | 1.52 |
| 97% | 1.047 | 1.27 |
| 95%, twice | 1.067 both | 1.069 both |
| 90% | 1.124 | 1.125 |

So the slow steps come from pacing to the very edge of a cap, and none of the remedies tried above had
touched that. We did not count lost packets in these runs, and tried one kind of cap.
At 95%, 256 machines with 1 GiB each took 1.076, 1.066 and 1.066, the first with no warm-up.

We did not make 5% the default. On the stand-in, whose queues are deep, it would turn a p99 of
1.04 into about 1.09, and the edge differs from one network to the next. The better design is not built:
each agent would lower its own pace while TCP reports resends on a full port, and raise it again slowly.
Until then the manual tells operators to leave the margin.

## Other faults found

- `--mtu` was dropped when controllers started with no topology, which is the documented order.
- Sites on a flat network must be described as ECMP, which turned blame off. It now stays on where no
  switch has a choice.
- An agent crashed on a slice from an older controller. It now logs the cause and waits.
- The benchmark never readmitted a restarted host, and kept its old buffers after a failure until the
  machine ran out of memory.

## The new control of links

Machines of 2 cores, and a topology that states the caps in full. [The figures](earlier-figures.md#separate-machines) are from one
session of each size. To save time at 256, the bound was taken as the slow ports' bytes over their rate, which is what the benchmark
computed at 32.

**Healthy ports no longer need a margin.** On 32 machines a step resent under 20 of its 4 million segments, and no link was blamed.
9c54b75 reached the same 1.013, but only in its third step. On 256, a step resent 1,100 to 4,300 of 38 million, the median machine was
70% idle, and the agents used 8% of a core. The two slow steps, 2.05 and 1.17, kept their pace to the end, and then waited for a few
frames that were 1.6 to 7.7 s late. Six healthy hosts' ports were reported as slow, for up to 18 s. The step of 1 GiB waited 7 s for its
first plan, whose solve took 0.8 s; we did not find where the rest went.

**A port at 20% does not settle.** The coordinator's estimate was logged twice a second.

| Commit | Machines | Whole steps, over the new bound | What the estimate did |
|---|---|---|---|
| 2911d2b | 32 | 1.05, 1.10, 1.12 | It held 0.20 for 15 s. Then it was cleared to 1.0 about every 2 s, and queues reached 2.8 s |
| bda4d9f | 8 | 1.08, 1.30, 1.23 | It fell to 0.115 and 0.13, and stayed there for 5 s with no probe. At that pace the other direction was cleared |
| 33d65c9 | 256 | 1.42 | It fell to 0.09, and was cleared three times. Single frames were 5 to 9 s late, while the median took 0.6 ms |

We infer that the cap is a token bucket, which passes a burst at full speed whenever the pace has been low, so that quick frames do not
prove a quick link. The late frames look like single connections in TCP's back-off. Our first reading of the second row had cause and
effect reversed: the false fall comes first.

**Faults on 256 machines** are in [the check of the promises](promises.md#gateways-local-groups-and-the-edges).

## A port behind a token bucket

On the testbed, with 16 hosts at these rates, a port at 20% was never cleared wrongly with the usual bucket of 2 ms. With buckets of 0.5 and 2 MB, each direction was cleared 1 to 7 times in 8 steps.
A bucket cannot be told from healing until it runs dry, so no test of frames can help. After one relapse, an only port's estimate now doubles at most once a second (`coordinate/relapses.py`).
It was then cleared wrongly 1 to 3 times in 7 steps, in two runs. Steps took 1.00 to 1.01 both before and after, so the testbed does not show what made separate machines slow, and they were not run again.

## Left open

- A slowed port behind a token bucket on separate machines, and the tail of late frames on 256 machines.
- Caps between sites. Ours gave each busy sender an equal share, which no link in a topology describes.
  All-to-alls that relay round a thin site link ran at a median of 1.28 and at worst 2.29 (10 steps); they
  were 1.2 to 5.1. The thin link read as 0.4 to 1.0 of its rate, and two healthy ports briefly as 0.2.
  All-gather's median was 1.10, and reduce-scatter's 1.09.
- One train cannot measure a link wider than the ports on its route, so such a link is seen to be slow only
  once it is slower than they are.
- The full size has one step of 1 GiB on the present code, and none of 9c54b75 beside it.

## Datagrams on separate machines

**The question.** One machine has one clock, and its virtual links pass a burst of datagrams along whole. Do datagrams stay exact, and as quick as 0.6.0's TCP, between kernels with their own clocks,
at an MTU of 1,500, behind caps and queues that we did not write, and through loss, reordering, duplicates and a clock that is set? Eight hosts and a controller can answer that.

Eight machines of 2 cores, with two different kernels, ran an all-to-all of 8 MiB a host on 3a810068, by turns with 0.6.0. Each port was capped at 100 Mb/s from outside, and the bound takes 95% of that.
Traffic crossed user-space tunnels, with a round trip of 2 ms. Each cell is one run of 6 to 40 steps: the median and the worst, over the bound. No byte was wrong, and no step failed.

| | Datagrams | 0.6.0 |
|---|---|---|
| Healthy, three runs | 1.13, 1.14; 1.15, 1.43; 1.12, 1.14. A fourth, just after the agents restarted: 1.32, 1.90 | 1.05, 1.07; 1.10, 1.33; 1.05, 1.06 |
| 256 KiB a host | 1.84, 2.60 | 1.80, 3.28 |
| One port at 20%, unannounced; 4 MiB | **1.31, 1.39** | 1.06, 1.14 |
| 0.2% of packets lost | 1.27, 1.40 | 1.27, 1.38 |
| 2% lost, 2% reordered and 2% doubled | 1.50, 1.64 | 2.18, 2.31 |
| A host's clock is set ahead by 40 s | **3.9, 5.7, and so for every later job** | 1.10, 1.42 |
| The same, 24 times on three hosts, after the fix below | 1.13, 1.24 | |

**Setting a clock slowed the cluster fourfold, until its agents restarted.** The kernel stamps arrivals by the wall clock. A datagram that waited while the clock was set seemed 40 s old, and so its round trip
seemed to have taken minus 40 s. That became the least round trip, which may rise by only 0.1 ms a second, so every later packet seemed to have queued and each window stayed at its least.
The misdating was a known issue, and we had thought it harmless. Now no datagram counts as older than the first sight of the wall clock's present setting (`pump/native/arrival.h`).

On healthy ports a host sent 8.1 MB in 8,900 packets for 7.3 MB of payload, so headers and receipts take 10%, where TCP's take about 5%. That is most of the gap in the first row.
Beside the slow port `status` named no slow link, but gave several healthy ports as losing 2% of their packets.

## A thousand real agents

**The question.** On one machine, 768 agents use up 32 cores, so their times show only that. Does a job of over 1,000 real agents start, step, and outlive a host and a whole machine,
and which role is then the limit? Sixteen machines of 4 cores, with 64 agents each, and one for the controller are the fewest that leave the agents more processor time than one machine does.

`benchmarks.spread` ran on a92b1bda, with one rank a host, datagrams, an MTU of 1,500 and one controller. A step is an all-to-all of 2 KB a pair in each group of 32 hosts, an all-reduce among all, and `run`'s commit.
Each row is one run. Other tenants took up to 45% of some machines, and a machine's tunnel carried only about 20,000 packets a second for its 64 agents. So the times say what breaks under scarcity, and not what a real cluster takes.

| Hosts | Change | Outcome |
|---|---|---|
| 1,024 | None, with all groups' roots on one machine, twice | **The first all-to-all failed,** after 20 s. In the first run the agents had not all started |
| 1,024 | Roots spread over the machines | **The same** |
| 512 | The same | It ran. The first three all-to-alls took 1.6 to 3.9 s, and later ones 0.3 to 0.6 s. One machine sent 38,000 scouts for 10,000 packets of data |
| 1,024 | A host sends at most 64 scouts a second | It ran: 7 s to connect, and all-to-alls of 1.0 to 2.8 s. After a loss, **each commit took 11 s** |
| 1,024 | Commits of a wide group go by the tree, too | Commits took about 1 s before and after losses, and all-to-alls 1.0 to 3.4 s. Connecting took 18 s, since agents were still starting |

No byte was wrong. In the last two rows, the next good all-reduce came 13 and 16 s after a host was killed, and 16 and 18 s after a machine's 64 were. About 4 s of that went to telling everyone, 5 s to the reform, and the rest to new subgroups' first calls.

**Scouts fed their own cause.** A peer that answers late counts as silent, and got volleys of scouts. With 31 late peers a host sent 900 small packets a second, of which the tunnels dropped three in four, and so more peers fell silent.
A host now has one budget for all of its scouts. Our first guess was the layout of roots, and the second row shows that it was wrong.

**A commit was a message from rank 0 to every host,** whenever the launch had a spare or lacked a rank. The 11 s were probably made worse by the trial's crude budget, since each new pair needs a scout.
Over 64 hosts a commit is now an all-gather on the tree.

Healthy ports were reported dead or slow for a moment in most runs, up to 14 at a time.

**The next question.** The budget that was kept is more generous than the trial's ([lockstep](lockstep.md)), and one machine cannot lose packets as those tunnels did. Does it, too, carry 1,024 agents on the same sixteen machines?

**Only in part.** In one run of 1eeda16e, on sixteen fresh machines, the job connected in 7 s. Its all-to-alls took 0.6 to 4.0 s, one machine sent 5,000 scouts for 12,000 packets of data, and the next good all-reduce came 15 s after a host was killed.
But the third step after that stalled, 5 s before the next fault. One machine's packets rose to 85,000 a second, and its tunnel to another stopped answering. A machine was then killed. The reform came 39 s later and left out five live hosts,
and no good step had followed when the run ended, 6 s after that. No byte was wrong. We did not capture the packets of that storm, so we cannot say whether they were scouts or the searches for silent peers, which have no common budget.

## The storm

**It was the pump's scouts, and not the searches.** We counted each kind of packet, first in the protocol's simulation, with 64 hosts behind each queue of 20,000 packets a second.
On 1,024 hosts a storm's worst second had 660 of the pump's scouts for each host, beside 33 pieces of data, and under 20 pings and scouts of searches. One budget for the searches, our first plan, would have changed little.

**The question.** That simulation has no shortage of processor time. Are scouts also what real machines send in a storm, and do the mends end it there? The same sixteen machines can answer that, with a count of each kind of packet.

They are. Four faults fed it, and each has a test that failed before its mend.

| Fault | Mend | Its test, before and after |
|---|---|---|
| The budget did not bind. Every volley had one scout even when the budget was spent, and every echo earned eight, however late | Silent peers take turns at what time adds. Only an echo that comes before the next volley earns any | 80 silent peers got 314 scouts a second, and now 64 |
| **A sender's budget cannot protect a receiver.** If one machine is slow, each other host has only two silent peers, and budget to spare | A host gets single scouts once it has been silent for 1 s, or if its last reply had waited 16 ms in that host | A silent peer got 16 a second from each sender, and now 4 |
| A wide reform names no hosts, so each host sent the anchor volleys of 12, as if it were alone | Such a volley is sized for all of the cluster's hosts | 12 scouts, and now 2 |
| Volleys at a coordinator were sized by the sender's group of 32, though all 1,024 hosts seek that coordinator | The same | The same |

Each row below is one run, in this order, on one set of sixteen machines. The controller had 4 cores. *Starved* means that busy loops took two of one machine's four cores, from 20 s to 50 s.
That machine's speed varied: before the loops began it was 17%, 42% and 7% idle in the last three runs. So the rows show kinds of behaviour, and their times do not compare well. The packet counter also took some of each machine.

| Code | Starved | Packets a second into that machine: mean, peak | Outcome |
|---|---|---|---|
| Before | No | | No lasting storm. Steps took 2.0 s. The worst second had 47,000 packets from one machine, of which 75% were scouts and echoes |
| With the first and fourth mends | No | **52,000, 90,000** | **The storm, with no fault.** All senders kept to their budgets, and one machine had no idle time. The first step failed after 29.4 s at most |
| With the second, too | Yes | 7,800, 16,000 | 11 steps in those 30 s, and no call over 6.3 s. After a host was killed **the reform took 14 s** |
| Before | Yes | 13,000, 36,000 | 4 steps in those 30 s, and a call of 14.4 s |
| All four | Yes | 9,300, 28,000 | No storm, but **a step failed,** since two agents of the starved machine were silent for 20 s. The reform kept all 1,024 hosts |

The last run connected in 4.7 s. Its steps took about 2 s once the slow machine was gone. Its three reforms took 7.0 to 8.1 s from the last rank's error, and left out no live host; the first run's two had taken 4.2 and 6.4 s.
The next good all-reduce came 20 s after a host was killed, and 19 s after a machine was. Of its 81,545 calls the longest took 21.8 s, and no call of any run passed 30 s. No byte was wrong.
In about 190 s, a usual agent used 4 core-seconds and 47 MiB, the root of all hosts 44 and 70 MiB, and the controller 94 and 209 MiB. `benchmarks.spread report` now gives each call's longest wait.

**Why a reform left out live hosts.** In the reform of 14 s, the anchor's machine got up to 25,000 scouts a second to relay, beside 4,000 pings, and at first it answered under a tenth of the pings. With the third mend there was no such flood.
A host that gets no answer for 4 s is left out. In simulation, a loss of 25% at the anchor's machine failed none of 959 hosts, 50% failed 4, and 75% failed 247. That fits the five hosts, but we have no record of their answers.
Smaller volleys cost a little: with the path from one machine to the anchor's dead, the last host found a way in the fourth second and not the second. With 25% lost as well, one host failed, where none had.

**Ordinary faults.** With the first mend, simulated steps of 48 and 128 hosts under a dead spine or a cut uplink were within 0.01 of before, or better. The later mends were checked by the simulated tests alone.

**Wrong guesses.**

- *A budget that binds would be enough.* The simulation had already shown one machine kept full by everybody's scouts, and we ran the real machines before we heeded it.
- *The budget could bind at once.* Steps of 15 ms spend it in milliseconds, and a turn comes only every 16 ms. A test of such steps failed. So silences and lateness under 16 ms are ignored, and those steps are as they were.
- *Volleys could wait for the peer's last round trip.* That changed nothing in a first step, which has measured none.

**Left to try.** A host still spends the 384 scouts that it has saved in the first second of a slow step. A host that has stood still echoes every scout that waited for it, which made one machine send 74,000 packets in a second; it could skip the old ones.
The root of 1,024 hosts sends up to 19,000 orders in a second, which is all that such a tunnel carries.
