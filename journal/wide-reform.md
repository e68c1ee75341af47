# The reform of a wide job

**The problem.** A job of 2,016 hosts [did not reform](bugs/wide-reform-stalls.md), though its hosts were mostly idle. The leader was the bottleneck, and its delay fed on itself.

| Cause | Change |
|---|---|
| Seating spares scanned all members for each vacant place | It has an index, and the search for absent ranks works by host |
| The leader looked at the meeting most often while it should have been reading requests | It rests by the group's size, and for as long as requests are unread, up to 1.5 s |
| With half a second of queue, hosts seemed quiet. The contact test then got a new anchor, which voided every answer | In a crowd, a host is quiet only once 95% of the others have asked again |
| Each line had its own timer for signs of life | One timer serves all |
| The store's probes shared the loop, and two misses ended the term | The store has a thread of its own. A leader whose main loop hangs for 5 s stands back |

The changes were timed only together. The store's thread alone kept the lead in one run, but did not end the stall.

## Figures

Three real controllers and 2,048 scripted hosts, on an idle machine of 32 cores. Three runs of each commit, in turn. The lead never changed in these runs, so they understate the gain on busy machines.

| | 94b63813 | d2628188 |
|---|---|---|
| A kill, until all hosts have the next group | 10.8, 11.7, 12.5 s | 3.4, 3.5, 3.8 s |
| A move | 5.8, 5.8, 6.8 s | 2.0, 2.1, 2.8 s |
| Anchors tried for a kill | 2 to 4 | 1 |

A kill's figure includes 1.0 to 1.7 s that the scripted hosts wait before they ask.

**What it costs.** These are medians from `benchmarks.replication` with three controllers, in the same runs. They include the cost of [asking a majority at each read](ended-generations.md).

| | 94b63813 | d2628188 |
|---|---|---|
| A commit of 1 kB | 5.0 to 6.0 ms | 5.5 to 7.3 ms |
| A read | 2.3 to 2.8 ms | 3.0 to 3.8 ms |
| Publishing 5 MB | 56 to 60 ms | 67 to 80 ms |
| From a frozen leader to a commit | 1.1 to 1.3 s | 1.3 to 1.6 s |

The first of two rejoins with an empty disk took 8 s in each of these runs, and 1.1 s before. etcd's log shows why: the new member's request to publish itself is lost while it restarts its links to its peers,
and it tries again only after 7 s. That race is etcd's own. Why the new timing meets it more often is not known.

## What is left

- A look still walks every rank, and hosts still repeat their requests every 2 s. So the cost is not yet in proportion to the hosts.
- If over 5% of the hosts die after they have come, a dead anchor is replaced only when their requests expire, after 8 s. That is from reading.
- Ranks still dial the controllers themselves when their agent is only busy.
- None of this has been run on separate machines, or with a process for each rank.
