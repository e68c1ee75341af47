# What the simulator found, and what changed in it

`tests/simulation` runs the real protocol on a seeded clock and network. Its first 2,400 histories
had no wrong byte, but 19 broke a promise about time.

## Losses were silent

The first guess was that a damaged payload only needed a negative acknowledgement. That cured 3 of
the 11 seeds tried. Traces of the rest showed hundreds of frames of 4 to 64 bytes on paths with round
trips of 0.2 to 0.7 s, where every loss cost the connection or a timeout.

| cause | change |
|---|---|
| a damaged header or acknowledgement closed the connection | only the sizes can, and they have their own check |
| a break lost the acknowledgements on the connection | after one, they also go as datagrams |
| a relay's broken connection told nobody | the relay reports its last 64 frames on that lane |
| an acknowledgement vouched for the frame's latest path, dead or not | the serial names the attempt |
| windows ignored headers, and detours had no window | both count now |
| a lost receipt cost a whole timeout | lossy paths repeat receipts and resend after two round trips |
| each new suspicion moved every frame in flight again | a frame is moved once |

Repeating receipts on every path was tried, and made seed 1028 worse: on its slow link the receipts
outweighed the data. So the sender asks for repeats only on a path that has lost something.

## Tiny frames

A connection that breaks at one frame in ten carries ten frames a round trip, whatever their size. The
histories that reached a step's limit all had hundreds of frames of under 100 bytes, so no timer could
save them. Small frames that wait for one path now travel as one.

| longest step, s | seed 446 | seed 1028 | seed 130939 |
|---|---|---|---|
| one frame at a time (86e0dee) | 24.8 | 28.1 | not run |
| bundles | 8.3 | 9.9 | over 30 |
| bundles join each other when resent | 4.6 | 13.5 | 21.4 |
| a stream of small frames waits an eighth of a round trip | 2.6 | 8.3 | 21.4 |

Datagrams for such frames would avoid the connection, but need a second way to repair losses, and would
not shrink the headers that filled the slow link of seed 1028.

## Other bugs

- A paused relay released old heartbeats on waking, which delayed a failure to 33.5 s (seed 3935).
  Statuses and orders now echo each other's clocks, and count as no newer than what they answer.
- A root whose own member had failed could look up a slice that had been swept (seed 12423).
- A link measured as very slow stretched the step's limit with the pace, so a trickle could keep a
  step alive for minutes. The limit now follows the schedule.
- A relay dropped its queues at each new suspicion of its only live port, so a frame that needed
  longer than the gap between suspicions never arrived (seed 37419). It drops them once a step.
- A frame behind a dead lane filled a relay's tiny buffer for good (seed 204377). A full relay now gives
  up such a lane.
- A connection that timed out counted as one reset, so a sender tried it three times (seed 110399).
- Where one frame took seconds to cross a healthy link, it was taken for lost, for ever.

## Two changes to the test itself

**Endless storms.** The oracle demanded that every step finish while up to 10% of frames reset their
connection and 10% were damaged, at every hop and for ever. The promise is that a step fails once it
has run for both 30 s and 20 times its plan, and no protocol with one connection a lane can always
beat that: at 10% a connection carries 10 frames, so 500 frames and a round trip of 0.7 s need 35 s.

The storms are unchanged, and so is every check of bytes, verdicts and versions. One outcome is now
counted apart: a step that reaches that limit during a storm. The same seed must then be clean with
the storm ending at 10 s. Such a history is only labelled, not excused: it still fails the run. A first
version allowed 0.1% of them, and a review found that less strict than the oracle that it replaced.

**Cuts stay cut.** `degrade`, or the mending of a passing cut, could bring an isolated host's cable
back to life, while the oracle went on timing from the isolation (seed 14656). They no longer do.

## The long run

| Code | Histories | Misses | What they were |
|---|---|---|---|
| 911c9f4 | 100,000 | 43 | storms, 2-byte chunks, round trips of seconds |
| 95c965c, with small frames bundled | 45,000 | 7 | five were [the search for the root](finding-the-root.md) |
| 41ae6ef, on other seeds | 100,000 | 62 | 61 on two graphs with round trips of 10 and 20 s |
| ab2ae56, the same seeds | 100,000 | 5 | four on those graphs, and the second fault below |
| 47dc8ce, the same seeds | 100,000 | 2 | [two hosts 10 s apart](#links-that-take-seconds) |

A member that awaited the root's word asked again only after two round trips, which on those graphs was
longer than the root would wait. And a paused host's late acknowledgement passed for a long queue, so each
frame lost afterwards waited 6 s (seed 43136). On relayed paths that memory now wears off. Letting it wear
off on direct ones too broke seed 130939, and so we tried waiting twice the slowest answer, past the 6 s
cap. That broke seed 85654, where the slowest answer was a pause of 11 s, and was taken out again.

## Links that take seconds

That left four seeds. Two had one cause: paths were chosen by their links and setbacks, never by their
latency. In 91026 a pair that the schedule had left out took one link of 10 s, beside two of none. In
both it and 99625, a lost frame was sent again by a path whose answer could not come before the sender
gave its peer up, although a quicker one worked. Such pairs and frames now take a quicker path if there
is one. Nothing changes on a path that takes under 1.5 s there and back.

We did not put a price on latency in every search. A price high enough to matter keeps a sender on a quick
path that is dead, when the long one is the only way.

| 11,000 new histories on the 22 slowest of 3,000 graphs | misses |
|---|---|
| before | 29 |
| after | 7 |

Five of the seven are on the graph of the next paragraph, and end as its seeds do. In the other two a
connection broke under the second try, on a path of 15 s. One of those had passed before.

**Seeds 91021 and 91065 still fail.** A cut leaves two hosts 10.18 s apart, one way. Either host may reform
alone, so a receiver may return only once it knows that the sender knows that it holds the data. That is
three crossings, or 30.54 s from the sender's call, under any protocol. In 91021 this passes the first step's
limit of 30 s, even counted from the last call. In 91065 it passes the limit of the second and third steps
if counted from the sender's call. Counted from the last call, a protocol without a root might just finish
those. Ours needs up to six crossings a step, and gives the member up after 20 s without a fresh answer.
The oracle calls these cuts harmless, and we left it so.

## On the pump

The simulator now drives the real pump, with no threads and connections in memory. Its first 300 histories found a send
numbered among the wrong rows, and a frame that kept a freed connection. Then repair failed 9 of 1,200:

| Cause | Change |
|---|---|
| Timeouts ignored a frame's own time, so on a slow link each connection was reset before a frame had crossed | Patience counts the bytes in flight |
| Every timeout resent everything, into the queue that had caused it | Resends have a budget that grows with each answer |
| Whole windows went onto a dead link, for its high nominal rate | One frame goes ahead on a path that is probably dead |
| A relay's broken connection told nobody again | It returns the heads of its last 32 frames |
| A damaged answer on a direct path waited 1.5 s for its connection to be dropped | A frame that a later one has passed is lost; after damage, timeouts resend too |
| A connection that timed out counted as one break again (seed 200249) | It strikes its links |
| Prods were half of all writes on a slow path | None after 0.3 s, when TCP's timer has gone off anyway |
| Reports, and full-size echoes, filled links of 3 to 10 kB/s | Each keeps to a share of its way |
| A wrong estimate slowed a healthy step 20 times or more (seeds 22900, 23900) | The pace has a floor |

Spacing out resends while connections keep breaking was tried, and gained nothing. Three storms have little margin: in seeds
130939, 134611 and 186308, hundreds or thousands of tiny frames take 30 to 60 s. Whether they finish turns on
small changes elsewhere. Larger first budgets for resends made them worse, and so did not halving a budget at a break.
Growing it fourfold with each answer, in place of twofold, helped one of the three. With the same faults and 16 seeds for the network,
186308 ended badly 2 times in place of 8, and 130939 once in place of never; 134611 fails either way.

### Changes to the tests

- **Writes, not frames.** A reset or a flipped bit strikes one write, which holds the small frames that waited together, as
  it struck one bundle before. A socket takes 16 KiB beyond its link's latency, and packets have the real size.
- **Seeds 91021 and 91065.** A cut that leaves two hosts so far apart that three crossings exceed a step's limit now counts as a
  slowing: the step must finish, or fail within 30 s of the cut. Before, the oracle demanded what no protocol can do. Every
  other cut must still be harmless.
- **A relay's one frame.** A buffer smaller than a frame takes one. The check had 16 KiB for a frame, and now has the
  schedule's own size, which is less where it plans for relays and 32 KiB where it does not.
- **Planted bugs** in repeats and checksums are planted in a copy of the C. One more has a witness confirm on most votes.
- **Stories** (`tests/simulation/story.py`) have the kinds that histories lack. Histories keep their draws, so their seeds keep
  their faults.

## Processor time and speed in the simulator of links

`benchmarks.simulated` can charge each agent's Python by the thread's own clock. A callback runs at once, and its datagrams, its timers and the
start of its step's timetable are put off by the time that it had used. Suspending it at each of those would be truer, but needs a stack for every host.

A step of 256 hosts spent 96% of its time in C, nearly all of it waiting for memory. One run each, on a busy machine:

| | Seconds for a step of `larchmont` |
|---|---|
| Before | 57 |
| Huge pages for the whole heap | 55. Not kept |
| All frames of a tick fetch their pumps' memory together, a pointer a round | 36 |

That is about a microsecond a packet, so the 320 million packets of `pods-training` still took 640 s. That run held 38 GB after its first step, and 53 GB when it
was stopped in the second. I took the packets for the cost, but the bound's prices alone took about four minutes a step.

| Change; one run each, on a busy machine | Gain |
|---|---|
| The tightest cut for a bound | 0.2 s a step. It equalled the priced bound in all four steps that were compared, on 128 and 256 hosts |
| Links' records on first use, frames' buffers off the heap, and a bound on the sends that an answer moves between links' lines | 128 hosts: 26 s a step for 35, and 1.4 GB for 2.6. Those moves were a quarter of the pump's time, in a real agent too |
| Trains of ten packets | 20 s for 26. Two steps took 1.14 and 1.13 of their bounds, for 1.11 and 1.12 |
| Moderated interrupts, so that a host handles many frames with its memory in the cache | 256 hosts: 49 s for 62, and 1.235 for 1.222. I had expected three times |
| A bound on the links that one rescue tries | A tenth. Not kept |

A frame still takes about 10 us there, spread over the whole pump. `pods-training` takes 290 to 350 s a step. Most of its 26 GB is the pumps' own rows and tasks.
