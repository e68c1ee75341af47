# Starting and mending a job of thousands of hosts

## The problem

[On 256 machines](where-the-time-goes.md), 2,048 agents took 86 s to register, and then could not make a call of 8 bytes. It waited for two plans of every pair, and the root, which had used 44 s of processor time, was called silent.

## A first call with no plan

| Option | Verdict |
|---|---|
| Plan the all-gather as a tree in the service | A schedule has a send for each shard and host, so it is quadratic in any shape. A linear one needs a new format |
| Publish a sparse all-to-all among neighbours, and run the tree on its paths | Its matrix is still dense in the planner, and each new generation would wait for a solve and 2,048 fetches |
| Carry the data in the votes and the root's orders | The root would send 128 KiB to each of 2,048 hosts, from Python |
| **Agents make one tree, and verify it themselves** | Chosen. Survivors already verify the parts of old schedules that they run |

Only the last was built. Each subtree is a run of consecutive hosts, so each edge carries one or two ranges of the buffer. With 16 children, 4,096 hosts need three levels.

- **A reduce-scatter's results come down as plain bytes.** Partial sums have one taker and cannot be cut, so sending them down needed a frame for each host on every edge. The pump gained a send that sums nothing, and inner hosts hold their subtree's results in scratch memory. Such a step is compiled anew each time, since two steps that overlap must not share that memory.
- **The first call waits for one answer of the controllers,** which the root asks for as the group forms. Only they know whether the job has a schedule that fits the call, or links and relays to avoid.
- **A small broadcast** was an all-to-all with counts, and so needed the plan of pairs. Among over 64 ranks it is now a sum of bytes with zeros.
- **A group of over 512 hosts asks for no direct schedule.** That plan would take a worker for half a minute just as the job's own groups need it. Its subgroups therefore need a controller for their first calls.

Simulated with agents' Python charged, one run each on a busy machine, with 8 ranks a host:

| Hosts | First reduce-scatter, s | First all-gather | Later ones | Connections in all |
|---|---|---|---|---|
| 256 | 0.043 | 0.031 | 0.01 | 510 |
| 2,048 | 0.36 | 0.40 | 0.20 to 0.27 | 4,094 |

Nearly all of that is the root's Python, which hears each host's call, vote and confirmation.

## A root that falls behind

With every agent's time multiplied by 16, the root of 512 hosts never recovered: its queue grew by 6,000 messages a second.

| Cause | Change |
|---|---|
| A ping made the root look at all members if its last look had *begun* 0.1 s before. Once a look took that long, every ping paid for one: 3 to 6 ms each, before the factor | Looks take a tenth of its time at most |
| Each answer named every silent host, and the root formatted all their names to print eight | A heartbeat names 64 |
| A member that had no answer sent ten pings, knocks, scouts and statuses a second | Tries are 4 ms apart for each host of the group, up to 3 s |
| A late answer counted as a lost one | A pong says how long its ping waited. A member of a root that is behind seeks no other way, and the root does not ping members who are only asking less |
| The root found a way to every member before that member's greeting brought one | Until the first commit it answers only those that have spoken |
| A group with no planned schedule had no coordinator, so all reported to the root | It gets one |

The first three and the last cut that growth to about 700 a second. They were not measured apart.
On 32 hosts at a factor of 25, with 12 seeds, the pong's time alone took a first call from 20.4 to 21.8 s down to 13.3 to 13.6, and the next from about 11 s to 1. Release 0.6.0 fails that call.

**What failed.** The root dropped questions that had waited so long that their members must have repeated them. But with a standing queue it then answered nobody, and all sent scouts. That was removed before it was committed.
Holding back a member's statuses while its pings went unanswered changed little, since each stale pong ended the doubt.

**What is left.** At a factor of 8, 512 hosts make a first call in 4.7 s. At 16 they failed in the last run that was made, before the pong had its time, and 2,048 hosts at a factor of 4 were still behind when that run was stopped.
An idle root of 2,048 hosts spends about 15% of a core on heartbeats. A short `silence_s` still fails on a root that is far behind.

## Admitting agents

The leader's loop spent 8.3 ms on each scripted agent, of which 53% was one handshake. A real agent made two, and also began to poll for surveys after a second of waiting. The topology was not the cause: it is compressed once.

| Change, in order | The loop's time for each agent, on a busy machine |
|---|---|
| Before, with 4,096 agents | 8.3 ms |
| Handshakes on up to 8 threads, with 2,048 agents | 3.9 ms |
| The cluster and the registration travel on the line, so five HTTP requests are one | 2.1 ms |

Each is one run, and includes the heartbeats meanwhile. The event loop's own TLS cannot take a handshake that was made elsewhere, so the controller has a small transport of its own.
On 32 cores, `python -m benchmarks.crowd` then registered 4,096 agents in **11.5 s**, in one run at 6b20df17, where [earlier runs](joins.md) took 22 to 23. The aim was a few seconds. Its reform took 8.6 s, against their 3.2, and why is not known.
The test machine's OpenSSL prefers P-384, which is most of a handshake's 4 ms. That is its operator's policy, and is left alone.

## On one machine

`python -m benchmarks.launching --hosts 512`, with 8 ranks a host, on 32 cores. Releases ran by turns, three times each. Times are from the start of `connect()`, or from the kill.

| | First step, s | A kill, to the next good step |
|---|---|---|
| 0.6.0, 737945c3 | Over the run's limit of 130 s; 8.5; 8.2 | None; 25.3; 24.9 |
| Now | 7.6; 4.6; 4.8 | 13.7; 5.0; 5.6 |

Other tenants took much of the machine in the first run of each. The new benchmark makes five more steps before its kill, and the old one's survivors had no all-to-all yet to go on with.
In the last two runs the leader used 4.2 to 4.7 s of processor time and 178 MiB, the root 1.5 to 1.7 s and 53 MiB, another agent 0.2 s and 45 MiB, and a rank 0.03 s and 9 MiB of its own.

256 hosts ran once, at 6b20df17. Good steps came **3.5 and 2.6 s** after two kills, where the aim is 2, and 3.5 s after the loss of a rack. 768 hosts of 4 ranks also ran once there. Their first step came after 5.2 s, and good steps came 5.9 and 5.4 s after two kills, and 6.3 s after the loss of a rack.

These runs are bound by processor time: 4,608 processes share 24 cores. A small all-reduce added its rows one by one in Python, and each of a host's ranks had its agent check the same members again. Both were cut before the table's runs, and not timed alone.

## The target job, simulated

`benchmarks.outages` has it as `pods-target`: 2,048 hosts of 4,096 in 1,280 groups, behind ECMP switches, on the service's plans. With `--connect --processor-factor 1` at 6b20df17, the first step took **2.70** times its bound, and had its data at 1.72.
It dropped 1.3% of its packets and made 340,000 connections, and its busiest agent used 1.5 s of Python in a step of 1.2 s. The run passed 35 GB in the next step and was stopped, so **no step with a fault was simulated**.

## Memory over 100,000 steps

`python -m benchmarks.losses --racks 2 --servers 2 --block 256 --slowdown 10 --soak-s 480` made 119,400 steps through 89 faults of links, switches and an agent's restarts, with no failed step.

| Step | 0 | 30,000 | 60,000 | 90,000 | 110,000 |
|---|---|---|---|---|---|
| The root: MiB, and descriptors | 54.5, 123 | 57.1, 132 | 58.0, 131 | 58.2, 130 | 58.3, 143 |
| The second agent | 54.4, 120 | 57.7, 129 | 60.4, 126 | 61.7, 127 | 63.0, 140 |

The root's memory levels off. **The second agent's does not:** it still gains about 0.5 MiB in 10,000 steps, and the cause was not sought. Descriptors stay between 120 and 145.

## Designs left to try

- Let the tree carry votes, confirmations and heartbeats too, so that the root hears 16 hosts and not 2,048.
- An all-reduce on the tree in one step. It is now two, with a buffer that is padded to one element a rank.
- Merge a host's requests to join before the leader reads them. A reform of 16,384 ranks costs it about 2.8 s.
- A tree that keeps to a job's `avoid_links` and `no_relay`, and one over relays. Such jobs still wait for a plan of every pair.
