# False alarms about a wide group's root

**Problem.** With 256 hosts of eight processes on one machine and `silence_s=2`, the first step failed in 2 runs of 9: a host had not heard the root for 2.3 s.

**A smaller case.** `benchmarks.launching --hosts 128 --ranks 2 --silence-s 2` on five cores, with the root's agent at a lower priority in place of its greater work, failed in the same way. Each agent logged samples of its stack.

**The wrong guess** was a long callback in the root as the schedule arrives. The root had none. It got about 1% of a core for four seconds, because every other agent was busy.
The first step opens a connection between each pair of hosts, so on shared cores its frames were answered late. Every host timed them out, and sought and dialled another path to each peer, which made the others
later still. That was over half of the members' processor time.

## What each change gained

All three apply only to groups of over 64 hosts, and only while an agent's own timers run late. The rows add up, and each cell is one run.

| Change | Root at nice 5 | Root at nice 2 |
|---|---|---|
| Before | False alarm. 106 ms of repairs on each member | False alarm |
| A late host times out no frame of a short step before it is 2 s old | False alarm. Under 10 ms of repairs, but the root spent 1.5 s on ways to members whose pings it had yet to read | |
| A ping timer that is late lets the sockets be read first. Members allow the root up to 3 s of their own lateness, in place of 0.75 s | First step after 5.9 s, and two kills survived | 4.5 s, and two kills survived |

The two changes of the last row were not measured apart. The root still allows only 0.75 s for its own lateness, or [it would overlook a frozen rack](silence.md).

On 256 hosts and 32 cores, three runs then had no false alarm, which at the old rate would happen by chance about half of the time. Their first steps came after 8.1, 4.5 and 4.5 s.
The next good step came 4.7, 3.9 and 3.9 s after a kill just after the start, 2.5 to 2.7 s after a later kill, 4.1 to 4.4 s after a freeze, and 4.2 s after a rack froze.

## Options that were not built

| Option | Why not |
|---|---|
| Lengthen the limit by the root's measured round trip | The hosts that gave up had last measured under 0.1 s. The overload begins at once |
| A longer limit during every generation's first step | A second loss during a recovery would be noticed late on idle hosts too |
| Hold back the timeouts of long steps too | Their repair after a cut is the main job, and it makes callbacks long by itself |

## A kill just after the start

It still takes 3.9 s, where a later one takes 2.5 s. The reform ends after 1.6 s in both. A large group asks for its direct schedule only after its first own, so these survivors have no all-to-all to go on with,
and wait for the planner. Asking for it sooner was not tried: it would delay every large job's first step, to gain a second in a loss during its first seconds.

## Limits that remain

The root answers eight pings from each host in every `silence_s`, at about 0.2 ms each. By that arithmetic, which no run has checked, 2,048 hosts fill its core at a limit of about 3 s.

A root that cannot keep up does not recover. With 512 agents on five cores a first barrier took 9 s. With 768 it failed at the default limit, in three runs with these changes and three without, by turns.
The root had a seventh of a core, a third to a half of all datagrams were dropped, and in five runs no plan was ever begun. The likely cause, which no profile has checked, is that the root reads up to 8,192 datagrams
in each turn of its loop, so that its own ranks and its requests wait for many seconds.
