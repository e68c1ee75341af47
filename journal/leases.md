# A short step with no Python in the agent

## The problem

A 4 KiB all-to-all on 4 hosts took 2.2 times Gloo's time, nearly all of it in some 250 small Python functions ([cold calls](cold-calls.md)).
A trial in C took 77 us for 499, but it had no failures, versions or sealed votes, and no Python in the rank.

The risk was a second implementation of the agreement. So the question was how little of that the C could know.

## The design

Python leases a group to the C between two steps, and takes it back before it does anything else for that group. Every action of a group already went through `Context.run`, so one line there
makes that true. Nothing in Python changes during a lease, so the conditions that allowed it (the root would share its vote, no version is coming, the ways are known) hold until it ends.
The C has rules 1 to 4 for votes that are all shared. Rules 5 to 7 stay in Python: the C only refuses what would need them.

| Choice | The other way | Why |
|---|---|---|
| The C sends the same msgpack as Python, and seals it with the same BLAKE2b | A format of its own | Hosts are in different modes all the time, and the simulator's hooks read the same messages. Neither OpenSSL's nor CPython's BLAKE2b can be counted on from C, so 35 lines repeat it |
| Python learns a shape by running it, and the C copies the pump's `Start` | The C works out paces and routes | The sender was being rewritten at the same time, and the C needed no change for that |
| A take-back adopts the running run, and replays the packets and votes | Start the step again | Frames that have been acknowledged are never sent again |
| The vote and the root's `shared` are set before anything is replayed | Let Python decide them again | A root that forgot its shared vote would call a verdict certain. That is now a planted bug |
| The C reads a call's buffers from its packet | Compare whole packets | Counts and shared arrays change the packet at every call |
| It runs on the agent's own thread, for at most 1 ms at a time | A thread of its own | No lock, and the pump already lends its sockets to that thread |
| Totals for each shape, and the steps that a trace would keep | A record of each step | Python would spend 10 us on each, in pauses of 25 ms |

Tables for new counts come from the same C function that Python calls. It has a copy of the counts, which Python uses too if it takes over: a client could otherwise change them in between.

## What each change gains

FIGURES

## Wrong guesses, and what went wrong

- **Leasing again after every action.** A root that waits for its own ranks hears a status from each host, and began and ended a lease for each: 49,000 take-backs for 167 leased steps in one
  run under faults. A step now gets three tries.
- **`why` blamed a rank that had only waited in another group.** The first version sent the next step to Python after one long step, timed from the host's *last* call. It missed a wait of the first rank,
  and many short waits. Leased steps now enter the log of attendance as one, and a group's step runs in Python after 20 ms in others.
- **Replaying all packets before queueing any.** Equal packets resolve to the same objects, whose step the second then overwrote. The first 30 simulated histories found that.
- **We expected the agent to remain the cost.** With calls 3 ms apart, a trace of one core shows about 310 us in the rank's Python and 130 in the agent. The rank runs 2,140 bytecodes in 64 functions,
  none of which is over a tenth. Small cuts there gained 5%.
- **A rank that spins even on a crowded core** was slower: 661 us for 597, and 1,724 for 1,589 with pauses.
- **Queued calls.** The C runs them one after another, where Python starts the next while one commits. On long links that would lose a flight in three, so they stay in Python there.

## Left to try

- **The same lease in the rank:** a blocking call that repeats would run in one short function, and build its `Pending` and ledger entry only if something goes wrong. That is the way to half of Gloo's
  time after a pause. It must cope with Ctrl-C at any line, and with a handler that calls into the group.
- **One wake-up for a sleeping rank,** in place of three, by peeking past `Held` and `Decided`. The trace suggests 25 us.
- **Steps of tokens.** Their tables are made in C too, so a shape could have a second kind of recipe. Their frames' tag depends on the routing, which the C would have to hash.
- **Overlap of queued calls in the C.** A group whose queue never drains also stays in Python after its first take-back.
- **Groups of over 64 hosts,** which have no shortcut, would need the root's orders in C.
- **Sending the input from the rank's own memory.** At 1 MiB the two copies through shared memory and the two checksums are most of what Gloo does not do.
