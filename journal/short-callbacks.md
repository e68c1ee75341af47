# An agent in a cluster of thousands

## The problem

Two faults stopped large jobs, and neither showed under 256 hosts.

- The first call of 1,024 hosts got no schedule. Each waiting host put the whole membership in its heartbeat, so the leader decoded
  a million members every 3 s.
- Late peers froze healthy agents. Each overdue path searched the whole fabric in Python, and one callback took 9 s in a topology of 4,096 hosts.

## Heartbeats

| Option | Verdict |
|---|---|
| Only the first eight hosts send the members | Their heartbeats still grow with the group, and `why` has nothing if those eight are the late ones |
| The root reports each group as it forms | A store write for every subgroup, and nothing if the root is the late one |
| The leader asks one waiting host, if no root has reported the group | Chosen (3139c92). The answer to the heartbeat asks, so `why` is no later |

With it, 1,024 real agents on one loaded machine made a first barrier in 21 s, most of it planning, and the next in 0.9 s.

## Searches

We took the search for relays to be the cost. The route table was worse. To list the routes to one peer, it built 64 trees of all 896 switches
for each of that peer's leaves, and kept them. That was most of an agent's memory too.

| Option | Verdict |
|---|---|
| Four searches a second, and the best direct route otherwise | A trial. A way through relays to 1,000 peers would take minutes to find |
| A budget that refills with time | On a slow machine it refills as fast as it is spent, so a callback never ends |
| Searching on another thread | Python's lock is shared, and a history would no longer replay |
| The walks in C, and a budget of counted work for each callback | Chosen (ae6d193) |

The C keeps only each switch's distance from the leaves that were asked about, and works out a class's links as it walks. It draws the same random
numbers in the same order as the Python did. On 66 fabrics, the trees, routes, searches and detours were the same as in 0.4.0, and no simulated history changed its outcome.

A turn is 12 ms of work. What is left goes on 4 ms later, and not at the next look: a look comes once a round, which is 0.2 s or more at 1,024 hosts.
A search is skipped when the direct route pays only for ports that every path must take, which is the case of a late peer.

A coordinator of over 256 hosts or 8,192 links ends a round in several callbacks: the longest went from 93 ms to 28. A new topology is decoded on another thread.
`python -m benchmarks.callbacks` measures all of these, with scripted peers.
