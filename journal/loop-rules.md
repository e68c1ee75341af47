# The rules of a step and of the loop

[The architecture](../docs/architecture.md) gives the outline. This entry lists the rules in one place, with their numbers and their files.
The reasons are in the entries on [reflexes](reflexes.md), [a link's rate](link-rates.md), [silent peers](silent-peers.md) and
[shared links](shared-links.md). To *deal* frames is to assign them to paths, and a *slice* is one host's part of a schedule.

## A step

1. When all of a host's ranks have called, its agent compiles the call and its slice of the schedule into a table of
   sends, receives, copies and sums, each with what it waits for. A repeated call reuses its table.
2. The pump starts on the table at once. Past the first 16 MiB, it waits for the root to say that all hosts have called
   alike.
3. A frame leaves when it is due and its data is there. An all-to-all's frames are spread evenly over the whole step,
   whatever epochs its plan has. A tree's keep the schedule's order, and are passed on frame by frame.
4. Each sender keeps within a window on each link, and within its share of each relay's buffer. Room for partial sums
   is granted in the schedule's order, so it cannot deadlock, and stays near the schedule's own peak.
5. Receivers check each frame before it reaches a rank's buffer, acknowledge it, and ignore repeats.
6. A host that holds its whole result votes. With every vote the step [commits](../docs/guarantees.md#how-a-step-commits), and
   calls return once so many hosts know it that no `reform()` can miss it.

Calls of one group commit one after another, though many may be queued. Different groups run at once. A step that fits in
the links' queues is not paced, and a queued call starts sending while such a step commits.

An agent's protocol runs on one thread, and so do short steps. It spins for up to 3 ms for their frames and again for
their votes, unless that has lately been in vain. Large steps on fast links wake up to eight of the
pump's threads, and may use several connections for one path. Their sockets take frames of 96 KiB or more straight from the ranks' pages.
No buffer is written after its rank has heard a verdict. A socket may still read one, and a frame whose bytes have changed fails its checksum.

A new version is announced first, and replaces the old at a commit once every member holds its slice. Meanwhile agents
open its connections, in the order of their use.

A host outside the job has no table. Frames that it should copy or sum travel as one *convoy*, and each is still acknowledged by its
receiver. What such a host loses is sent again alone, and adds up to the same bits.

### Fitting a schedule to a call

One version serves calls of similar size, and calls whose counts change at every step. A chunk that
starts at `offset` in a stream planned as `planned` bytes starts at `offset * actual // planned`. That
map is monotone and keeps both ends, and the verifier checks that chunks tile each stream, so the
fitted chunks tile it for any counts. A pair that the schedule leaves empty takes a shortest path.

[`dispatch` and `combine`](../docs/experts.md#a-call) lay out a new table from each step's routing, in C, and then run like any other step. A large one comes
in three instalments, each a run of its own.

## The loop

A plan is right for the rates and counts that it assumed. One closed loop corrects for all else: wrong rates, bad
links, uneven counts and other jobs. It has three parts, each for what the one above is too quick or too local to know.
Every number in it is in `protocol/tuning.py`.

| Within | Who | Does what | In |
|---|---|---|---|
| A round trip | Each pump | Holds a frame back, or puts it on a spare path | `pump/native/paths.c` |
| A round | The coordinator | Estimates each link, sets each step's speed, and has frames dealt again | `protocol/coordinate/`, `protocol/send/` |
| A few seconds | The controllers | [Replan](../docs/operations.md#sharing-links) for a change that lasts, and keep most routes | `control/planning/` |

### A sender's reflexes

At 100 Gb/s a switch's queue fills in 80 µs, long before any report arrives. So each frame has its own path and four
spares, and the pump chooses among them by rules whose numbers Python sets:

- A host has a window on each link: its share of the link for one measured round trip. A frame whose path is closed
  takes an open spare, or waits.
- One frame from each of 256 senders overfills a queue, so windows cannot relieve a spine link. While TCP is losing
  packets, a host also takes turns at each link. Its pace there falls with the queue that its frames meet, and rises
  when they meet none. Delays alone never slow it, since a late thread looks just like a queue.
- A late frame's connection is prodded, so that TCP sees a lost tail before its 200 ms timer. A frame that is ten
  round trips late leaves for a spare, and its path rests.

Reflexes are on where the step's busiest link is *shallow*: its queue fills within 15 ms. On *deep* links the
coordinator acts in time and does better, so frames keep the paths that they were dealt.

### A round

Groups that share links have the same coordinator. The controllers name it and two spares, away from the groups' roots. It
stores nothing, so a spare learns the same within a few rounds.

| Each round | In `protocol/` |
|---|---|
| Each sending host reports the bytes that crossed each link, the delays of 24 frames, and its steps' loads | `send/sender.py` |
| A link is *busy* if late frames have it in common, and prompt ones do not cross it. A frame that crossed a known slow link accuses no other | `coordinate/blame.py` |
| What comes out of a link is a lower bound on its rate, and of a busy link it is the rate. So an estimate falls only at a busy link that delivers less than it was offered, and rises only to what has crossed | `coordinate/links.py`, `throughput.py` |
| No frame crosses a link in less than its size over the rate. So frames that are too quick raise an estimate, and it falls if every frame is far too slow. This serves links that no pace fills | `coordinate/crossings.py` |
| A full link with no queue of its own is offered more now and then, up to its `max_gbps`. If most full links take more than the file says, those that were never strained are taken to be as much faster | `coordinate/probes.py`, `links.py` |
| Each step gets a speed that fits its links, less what drains their queues, and a common position | `coordinate/traffic.py`, `shares.py` |
| Hosts keep that time, and deal their unsent frames so that a pair's paths end equally full | `send/sending.py`, `dealing.py` |

A round is long enough for advice to take effect and for reports to cost little: at least 10 ms and two round trips, and
longer with many hosts or slow links.

- A plan spreads frames more evenly than dealing can. So frames keep its paths while the links bear it out.
- While hosts are short of processor, delays say nothing of links. Nothing is learned then, and steps keep their routes.
- If twenty links seem to slow at once, as while a large group connects, that is undone, and nothing is learned for up to 4 s. A second time it is believed.
- Only a frame's path changes. Its two ends, and so the order of a sum, are the schedule's.

### Bad links

| A link that | Is dealt with so | In `protocol/` |
|---|---|---|
| Loses a frame | The frame goes again on another path, away from the links that none has crossed since. This needs no coordinator, and it alone keeps a step alive | `send/repair.py` |
| Hides a peer for 3 s | Copies of one frame go twice a second, past the windows, by the likeliest path and by another | `send/hails.py` |
| Slows | Frames move to other routes, as soon as it has a long queue. Where all of a pair's routes are slow, they also go through relays | `send/choices.py` |
| Falls far behind its parallels | Frames and reports [leave it](parallel-links.md) before it is measured. It then gets only what it can deliver before the step ends | `coordinate/parallels.py`, `links.py` |
| Is busy and delivers nothing | It is dead, and is tried with a full packet now and then | `coordinate/echoes.py` |
| Heals | Frames cross it too quickly for its estimate. If they also wait elsewhere, or it limits the step, it is probed | `coordinate/crossings.py`, `probes.py` |
| Stays changed | The controllers are told | `coordinate/beliefs.py` |

Where switches hash, agents [steer by source port](../docs/networks.md#fabrics-that-only-hash). Until they have learned the
ports, links among which a hash chooses are measured and paced as one.

### Jobs that share links

The controllers plan each job for [its share](../docs/operations.md#sharing-links), so that schedules which run together take
different links, and they divide each relay's buffer. The coordinator divides the links among the steps that are really
sending:

- Speeds are max-min fair. A step takes a part of its busiest link in proportion to its job's weight, and what it cannot
  use goes to the others. So a job speeds up while the others idle.
- A job's weight is divided among those of its groups that meet on a busy link. Its large steps get parts by the work that they have
  left, and so end together. A step of under a third of the largest has an equal part, and never waits for them.
- Groups that run one schedule stagger their frames, and each keeps to its planned share of a link's queue.
- A step opens at the speed at which the last of its kind did, since the same others are likely to begin with it.
  Above its planned share it holds back until the first advice.
- In its last few rounds a step has three times its weight. It ends sooner, and the others have the links sooner.

### Limits

- A step that ends within a round has only the senders' reflexes. Such steps name a slow link once all its frames have been late in six of them.
  One that is planned for under 1 ms keeps its planned pace unless a link is known to be bad.
- Frames that a host outside the job copies or sums leave a slow link only when the job is replanned.
