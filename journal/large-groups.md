# The leader's work for a group of 16,384 ranks

**The problem.** The leader is one Python thread. Several things that it did for each request, heartbeat or poll looked at every rank.

**Method.** One process ran the real rendezvous on a store in memory, and 4,096 scripted hosts of 4 ranks that came over half a second, with no network.
It had one core of a busy machine, and the times include the script's own work. So they show causes. `python -m benchmarks.crowd` gives the figures.
The changes were timed together, except the collector's. "Before" is one run: of e277e9d in the second and third rows, and of 12285b4 below them. "After" is three or four.

| Cause | Fix | Before | After |
|---|---|---|---|
| Each new process's size was compared by a search of all arrivals | One ticket is kept for each launch id | | |
| Each answer in a resumption looked at every missing rank and every host | One look serves for 10 us for each rank | A resumption had not ended in 90 s | 0.9 to 1.5 s |
| Ticks came 1.3 s apart, and a task waited for each rank | 0.18 s, and one waiter for a host | Connected in 2.2 s | 1.0 to 1.2 s |
| A repeated presence of 20 places was indexed rank by rank, in caches with timers | It is compared with the last, and a shared time is moved | 180 to 340 us | 5 to 8 us |
| A heartbeat made seven such lookups, and sorted its places by group | Plain dictionaries, and sorting only when a reform asks | 23 to 27 us | 5 to 9 us |
| A verdict was weighed once for each rank that repeated it, three times a tick | Once for each distinct verdict, with the two rows above | 12.4 s to lose 64 hosts | 4.6 to 7.9 s |
| The collector scanned all arrivals again and again | `gc.freeze` and a threshold of 50,000, as the controller sets them | 4.6 to 7.9 s | 4.4 s, one run |
| Every rank of a subgroup listed all its members in each request | Beyond 16 hosts, the leader asks one rank for the list | Not timed | |

The times for lost hosts include the grace of 2.5 s. A majority now waits none for a rank whose exit was reported, and counts it from the death of an agent whose
connection has closed. Going on at once when such an agent is also blamed would save those 2.5 s too, but would evict the ranks of an agent that
crashed and is started again within a second.

**A wrong turn.** The first form of that shortcut counted a rank as having come though its request named an agent that had since been replaced. `decide`
drops such a request, so the rank would have been left out with no grace. Reading found it before any test did.

**What is left.** A tick of a full reform still looks at every arrival, and takes 0.2 to 0.4 s, in which the leader answers nobody. Merging each host's
requests first should about halve that. A rank that leaves a wide subgroup which cannot resume still sends the whole list, since it asks only once.

**Test.** `tests/client/test_large_groups.py` counts the lines that a poll, a heartbeat and a presence run, in groups of 8 and of 1,024.
