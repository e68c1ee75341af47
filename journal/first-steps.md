# First steps

## The problem

At 256 hosts a group's first step took 6 to 9 s against 3.2. With counts that change, the step after it also
took twice its bound. I guessed at unopened routes and page faults for the second, and both were wrong: a log
of each host's sends showed no new connection in that step, and every frame leaving in its first 80 ms.

## A pace for no load

With counts, the root learns the links' loads from the members, and they know theirs only once they have a
version. The root set the pace in the message that first announced the version, so for no load at all. Members
begin each step at the pace of the one before, so the second step flooded the links as well.

The root now waits for the loads, which costs a first step one round trip. That alone left the first step at
6.2 s on 64 hosts: late hosts catch up with when most hosts *called*, which then included the wait for the plan,
so all began with a burst of 0.25 s. Counted from when they began, it took 3.5 s, with 0.5 s of planning.

A new version's first step starts at the last version's pace, scaled, and no longer waits for the root.

## Opening 65,000 connections

Agents opened 320 lanes a second from the moment that they held a slice. On one machine that is more than its
cores can do beside a step, so frames were late, left in bursts and overflowed queues.

| 256 hosts, one run each | First step, s | TCP segments sent again |
|---|---|---|
| 16 lanes every 50 ms (88fa2b2) | 7.8 | 42,947 |
| At 1.2 times the timetable's speed, in order of use (chosen) | 4.1 | 17 |
| With counts, and 2.3 s of planning: as before | 12.3 | 5,670, and healthy ports shunned |
| With counts: at the timetable's speed | 7.5 | 0 |

Of the 4.1 s, 0.5 s is fetching slices. Opening everything before the step was not built: a first step costs the
256 agents about 36 core-seconds more than a later one, which would add over a second.

The work is only spread, not smaller. A thousand agents on one machine, with a million lanes, still need about
28 s for it, and a step that needs all of them at once fails.

## A training step's first

On two busy hosts, a group's first call of a kind takes 3 to 6 ms where the next takes 1: the root names a version, and each agent adapts its slice and
compiles. A first exchange of messages takes 22 ms for 3, since it makes two groups. On 8 cores that was half of what the small step's first one added.

| Option | Verdict |
|---|---|
| A root keeps what members said before it had made the group (f05e43d) | Kept. It spares a wait of 20 ms or more when the root's rank comes last, and nothing when all come together |
| Adapt all three collectives' slices as a group is made | Not built. Unused slices go after 5 s, so it would serve a benchmark, and no job that loads a model first |
| Make each pair's groups for messages in advance | Not built: their number is the square of the ranks' |

## A first step of many groups

In the simulated `training`, the first step took 4.5 times its bound of 0.41 s. I expected connections and losses to be the cause. It was the wait for one plan.

| The gradients' reduce-scatter | s |
|---|---|
| Waits for a lane behind 64 solves of the expert groups | 0.35 |
| Is solved, by the simulator's model of the planner | 1.02 |
| Waits for the last of 256 slices, by its model of fetching | 0.25 to 0.6 |
| Runs, alone by then | 0.17 |

One lane now starts on a job's largest solve, beside the small ones. Sorting them all by size would let a few large solves fill every lane, and
send the small groups to fallbacks. The first step's ratio, by seed:

| | In order of arrival | Largest beside |
|---|---|---|
| `training-64` | 2.87, 2.73, 2.81 | 2.50, 2.42, 2.40 |
| `training` | 4.47, 4.99 | 4.37, 3.76 |

The first seed of `training` then drew a slice that took 0.58 s. A ratio of 1.5 leaves 0.2 s for all waiting, so no change to the queue can reach it.

### Its losses, which are not cured

Most come from the reduce-scatter, and not because it is the first. In later steps it shares the links, and runs at under half of its planned speed. Alone, it
keeps the old rack's ports over 95% full, and allows a chunk as little as 0.13 ms at a hop. Queues of 0.6 to 1 ms form at those ports within 3 ms.
Hosts fall behind, room for sums is granted late, and several senders then start at once. With its rates held right, it took 1.44 in every step.

That step alone, on 64 hosts and with no probes. The bound is 106 ms, and the two columns are the plans for a job alone and for one with company:

| Change | Alone: ms, and % of packets dropped | With company |
|---|---|---|
| None | 168, 1.4 | 159, 0.7, in `training-64` |
| Three times the room for sums | 142, 0.4 | 151, 1.1 |
| No grants at all, as a diagnosis | 129, 0.14 | 133, 0.18 |
| Grants go first in line; or pass the windows | 164, 1.2; 158, 1.4 | 172, 1.1; 189, 1.1 |
| Windows by plain shares, none for lateness, and small on links that the host was not planned on | 147, 0.3 | |
| A pace 3% slower; 10% slower | 174, 1.3; 119, 0.02 | not run; 153, 0.8 |
| The timetable waits for hosts that lag, with probes | 246, 1.1 | |

None was kept: each helps one plan only, or costs memory or speed in steps that are sound. On worn links, where one host binds, a lone
reduce-scatter's first losses have another cause. They begin with the first probe above the file's rates, and without it there are none.

## A submitted job's first step

The controllers have such a job's schedule before its ranks start, yet nothing used it until the first call. That call then waited for two answers of the
controllers, the slices, the spare paths, every connection, and the copying of each buffer into huge pages.

The root now asks for the submitted schedules as the group forms. `connect()` waits for up to 4 s while its agent numbers and connects the paths,
and the next arrays from `empty()` get their huge pages at once. Spares are connected only if a host has at most 1,024, since a wider group uses few of its own.

| `larchmont` at real speed, simulated, with agents' Python charged; one run each | First step over the bound | Connections made in it |
|---|---|---|
| Before | 2.40 | 306,534 |
| With [gatherers](gathering.md) | 2.09 | 310,247 |
| And prepared | 1.10 | 2,043 |

Waiting in every `connect()` was built first. It would cost each launch an answer of the controllers, so the admission now says whether the job was submitted.
Scratch memory for ordinary arrays is not prepared: a program that uses `empty()` would pay for twice its buffers, and never touch them.

## The same with real bytes

On 256 real hosts that first step took 2.3 to 2.5 of the bound, which was worse than 0.4.0's 1.7 to 2.0. The suspects were the solver, a fallback and the gatherers. It was none of them.
The logs showed that the job's slices came 0.3 s after the step had begun, and that each host made 591 connections in it.

| Cause | Change | Gain by itself |
|---|---|---|
| A group of over 64 hosts asks for no schedule as it forms, and an agent sends no empty report. So `connect()` waited a second for nothing. The simulator answered such reports | The root says that it is preparing. The simulator now drops empty reports too | On 72 hosts, the first step made no connection |
| `run` starts with short all-gathers. Their second plans came in the first step, with 330 more connections a host | A short schedule of over 64 hosts connects when it is used. That call then pays for them, once | From 2.49 to 1.90 |
| Each agent found 256 detour trees in Python | They are found in C | From 90 to 20 ms an agent |
| The first deal listed every peer's routes, and so did each new version's | `connect()` lists them, and they are kept | 40 ms an agent, and then 20 for each version |
| [TCP's tail probes](tail-probes.md) | A prod follows the frame | From 1.19 to 1.09, on 64 hosts |

Together they gave first steps of 1.14, 1.12 and 1.12. The work has moved as well as shrunk: from the group's forming to its first timed call now takes 4.7 to 7.6 s, since 256 agents connect on 32 cores.

I also had the root put off new versions of a short call that had run only once. The barrier of `run` shares its kind with such a call, so little was saved, and a published version took a step longer to arrive. It was not kept.
