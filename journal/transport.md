# Transport: frames on TCP, agreement on UDP

## The problem

At 256 hosts and 8 MiB a server a pair exchanges 32 KiB, so a step is 65,000 one-frame flows, each on
a chosen route. The same agent must also move gigabytes a second between two hosts. And a cut link
must not stop the agents from agreeing, although their messages share the links with the data.

## Options

These were weighed by arithmetic; only the last was built.

| option | for | against |
|---|---|---|
| all on UDP | any route at any time, no connections | our own congestion control on real networks; about 40,000 system calls a second each way for 2.5 GB/s |
| all on TCP | one mechanism | a commit queued on a cut link waits out the kernel's backoff, and cannot be taken back |
| data on TCP, agreement on UDP | bulk speed and congestion control from the kernel; a status is simply repeated on another path | two mechanisms, and one connection for each route |

Each datagram states its sender's whole view, so it needs no acknowledgement of its own. A member
repeats its status until the root's answer shows that it was heard, and the root answers by the way
that the member names. All path-finding is thus the members' work.

## Frames are acknowledged although TCP is reliable

TCP does not say what survived a reset, and cannot tell a late link from a late process. One 12-byte
acknowledgement a frame gives resends, credit and the delay of every route. By packet counts it costs
about 1% of a busy link at 32 KiB frames. Reading TCP's own acknowledged count (`SIOCOUTQ`) would save
about half of that, but a damaged frame would then already count as delivered. We did not build it.

## A star, not a tree

One root hears all members. At slowdown 1000 a hop is 10 ms, and the root needs about 8 ms to tell 256
members; two levels would take 20 ms and little less time in all. Measured at 256 hosts, the last host
hears of a commit 30 to 45 ms after the last one holds its result: 1.2% of a step. At real rates a hop
is microseconds and the root's 8 ms would be what counts, so a tree would win there.

## Relays keep no state

A relayed frame carries its remaining hops, each with a time to wait, and is acknowledged end to end.
So a host outside the job needs no slice, its death loses nothing that the sender does not still have,
and a detour is the same thing as a planned relay. The price: such a host cannot copy or sum. Where a
schedule asks it to, each copy or partial sum crosses it separately, which is exact but slower than
planned. The planner uses outsiders in trees only for a gain of 2%.

We first forwarded at once (commit 1c1f26a), guessing that a busy queue is as good as a timetable. On
the simulated bridged cluster a healthy step then took 3.4 times as long as it does with waits: first
legs ran ahead, filled the cables' queues and got the cables blamed.

## Waking up is the cost

A profile of 256 agents showed no hot function, only about 1,300 wake-ups a host a step, each with
cold caches. Waking once for a whole frame (`SO_RCVLOWAT`), and reading all sockets once for each tick
of the timetable while nothing is urgent, left agents at about 10 of 32 cores. The delay workers take
5 more. [fast-path.md](fast-path.md) covers large frames.

## Only an answer proves the way to the root

A member at first kept its path for as long as it heard anything from the root. The last independent
check, with three jobs, showed a step failing after a relay outside the job had died: rivals' claims
made the root speak several times a second, so the member never left its dead way out. It now changes
path unless its own question was answered.
