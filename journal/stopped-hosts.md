# The cost of searching for hosts that have stopped

**Problem.** With 256 hosts on one machine and `silence_s=2`, going on after a rack froze took 10 to 20 s. Every survivor sought new ways to all 16 hosts, and the root got too little
processor time to give its verdict. A profile of 64 simulated hosts showed 1,700 searches on each survivor in 2 s.

Three things made them. Every timeout sought a new path. Those timeouts also struck the sender's own ports, since nothing else crossed them any more. And each change to the links that
were believed dead sought relays for every peer again. The strikes outlived the reform, so the next step avoided healthy links too.

## What each change gained

The rows add up. Simulated figures are core-seconds under a profiler, on a shared machine, so they are rough.

| Change | 64 simulated hosts | 256 real hosts: one freezes | A rack freezes |
|---|---|---|---|
| Before | 105 | 5.3, 5.4 s. A third run failed in its first step, on a contended machine | 15.6, 18.7 s |
| Peers that answer on none of three paths share a ration of tries, and one search for all peers shows where no relay can help | 23 | | |
| A deal lists routes only for the peers that a slow link concerns, and a verdict pardons the strikes that the lost hosts caused | | 4.3, 4.4, 4.5 s | 13.6, 15.7, 19.1 s |
| A short step is not dealt anew once all of its frames have left, and no frames are repaired for hosts that the root reports as silent, if there are four or more | | 4.5, 4.5 s | 4.3, 4.3 s |

The real runs are `python -m benchmarks.launching --silence-s 2 --fault kill --fault kill --fault freeze --fault freeze-rack` on 32 cores, with a sampling profiler in each agent.
The last row is from a later source with other changes too, and was not timed by turns with the rest. Its third run failed in its first step, before any fault, since a host did not hear the root for 2.3 s.

**A wrong guess** was that the ration would be enough, since it took a rack on 64 real hosts and 3 cores from 15 s to between 4.6 and 8.4 s. On 256 hosts the verdict still came after 3 s, when
hails begin. Those took a third of the processors, and dealing took as much, which made the verdict later still. Only the root's word ends that circle. It is safe to act on,
because no step can commit until the root hears those hosts, and the root's own search goes on.

## Options that were not built

| Option | Why not |
|---|---|
| Cap all of a sender's work at a share of a core | It would also slow the repair of a dead spine, which matters more |
| Ration from a frame's second attempt | A dead switch often costs two attempts. The first two tries are now most of what is left |
| Back off for each peer alone | An earlier trial cut the cost only from 32 to 20 core-seconds, since it still grows with the rack |
