# Datagrams where switches hash

Figures are simulated times over the bound, with faults, unless they say otherwise. *Summed* is all steps' time over all their bounds, and *whole* leaves out the commit.
Most have one seed, and differences of under 0.02 are noise. [carrier.md](carrier.md) has the sockets and real bytes.
A stand-alone *model* of the algorithm came first. It took 1.2 to 1.3 on steps of 3 ms, and 1.10 on 64 slowed hosts.

## The problem

Behind ECMP switches, a step of 3 ms took 9 to 11 times its bound, and its worst steps 22 to 76. A pair had a few TCP connections. They dared not lose a packet, since a loss could cost 200 ms,
and advice came after the step had ended. [Fans](fans.md) spread frames over those connections, and needed pings, races and redialling to do it.

## The design

`pump/native/spray.h` lists the files. Frames, relays, convoys and checksums are unchanged: a *channel* is one more kind of connection.

| Question | Choice | Why not the other |
|---|---|---|
| How is a frame answered? | The receipt for its last piece has the verdict | An answer of its own needs a receipt too: two more small datagrams a frame. Relayed frames still pay that |
| Who picks a host's port? | Each unit, among up to 16 pairs of ports | By frame, a dead port would cost a frame's timeout, and rails' steps last 20 round trips |
| One window for what? | Each group on each host | With one for the host, a paused peer of one job would shrink it for all. But see *need* below |
| A host that answers nothing | Gets only scouts, and Python is shown its frames | Repeats would fill a crawling link's queue |
| Who resends? | The pump, while pieces get through. Python, after silence | Python's resends of frames that were only queued wasted 2% on slowed links |
| A drained trunk | Masks of source ports, from traces | Falling back to TCP would have kept the dialer and the fans |
| Long links on static routes | Still TCP, with sheaves | Not tried: datagrams would override the plan's choice of routes there |

## What each change gained

Short names: *rails* is twelve hosts with eight ports of 400 Gb/s and steps of 3 ms. *Fast* and *slowed* are 64 hosts with an uplink at a quarter, at real speed and at slowdown 1,000.

| Change | Case | Before | After |
|---|---|---|---|
| The model's rules as they were, in the real pump | rails; fast; slowed | | 2.82; 1.25; 1.20 |
| Noise has a floor of 50 µs, and is measured on a way from one trip to the next. Lag is measured without bias | rails | 2.82 | 1.98 |
| A loss cuts the window by its own bytes, and not by 0.3 of them | rails; fast | 1.98; 1.25 | 1.71; 1.11 |
| Growth of 0.1 a round trip, not 0.3 | rails | 1.74 | 1.42 |
| No back-off for a unit that is lost again while its host answers others | rails | 1.72 | 1.37 |
| A receipt for a unit whose last piece is lost | rails | 1.37 | 1.34 |
| A cut of 1.6, after those | rails | 1.34 | 1.29 |
| Scouts go ahead of a frame, with a low gain | slowed | 1.31 | 1.16 |
| Constants from a search (16 generations of 10) | slowed, whole | 1.16 | 1.13 |
| Long round trips grow windows as fast as short ones | two sites 5 ms apart; experts beside sums | 1.44; 2.55 | 1.22; 1.19 |
| A flow's target rises with its *need*: its timetable's window over its own | slowed; two sites | 1.12; 1.22 | 1.11; 1.20 |
| A window has little slack where a queue holds little of it | two sites 12 ms apart | 2.03 | 1.55 |
| And a loss cuts less there | the same | 1.55 | 1.49 |
| A loss with no queue cuts a tenth as much, where a queue would show | 16 slowed hosts, of which one loses 10% | 3.13 | 2.02 |
| A host that lags grows its window, and raises its target, up to eightfold | 128 slowed hosts, one frame a pair | 1.77 | 1.53 |
| A host grows wary only where nothing queues; a way that crawls is left | 16 hosts, an uplink cut | 1.09 | 1.02 |
| Masks leave out links that are avoided only for being dead | the second step after a spine is back | 1.28 | 1.08 |
| A target of at most 30 ms where no step is known | 600 fault histories with relays | 6 failed a step | those 6 complete |

## Wrong guesses

- **The model's constants would carry over.** The model knew the hosts' noise and had common clocks. The pump's first estimate of noise compared receipts that came one after the other,
  which picks pairs that are alike: it found 30 µs where there were 50. At 400 Gb/s a full queue is 21 µs, so the window sank in every step and never came back.
- **Lag against the mean of others' progress.** That mean is a round trip old, so every host thought that it led, and took the least target.
- **Loss is free while the full link stays busy.** It is, until the step's end. There a unit that was lost five times waited 1.5 times as long each time, and the tail was a third of the step.
- **Moving more readily would balance sooner.** A pair's frames are a quarter of a step apart, so ways moved by queues that were long gone, and links swung between empty and full twice a step.
  Taking a quicker sibling's way made it worse (1.19 to 1.24). Always taking the quicker of two fresh scouts swung as far, only faster (1.25). A fresh scout with a chance of about a fifth works.
- **Frames of one datagram** gave 1.17 against 1.19 on slowed links, which is not worth four times the rows.
- **A resend should take the newest idle way,** and **a lagging host should mind losses less.** Both lost on rails, by 0.14 and 0.15.
- **A slow uplink under many hosts is a matter of ways.** Four changes to scouts and ways gained at most 0.27 of 1.92 on 128 slowed hosts. A trace then showed that the slow rack's uplinks were *empty*:
  its hosts' receipts waited in the queues into the rack, and held their windows.
- **A way that was slow twice running should move more readily.** It gained nothing over a plain higher gain (1.23 and 1.13, against 1.21 and 1.13).
- **Masks should cover the links that any kept version avoids.** An old version named a spine that had healed, and steps stayed at 1.5 for ten seconds.

## What was deleted

Fans and their weights, races and pings, the redialling of lanes, the choice between a blind and a steered view, and the guess that a slow port is an unstated bond. Commit 3043c5ff has both transports.

## Where it stands

`python -m benchmarks.simulated DIR --connect`, with one seed. Constants were tuned on a short form of `rails-3ms`, and not on the other three.
*Charged* is with `--processor-factor 1`, before the last three changes in the table, on a machine with over twice as many busy threads as cores.

| Case | TCP: summed, worst | Datagrams: first, median, worst, summed | Charged: summed |
|---|---|---|---|
| `rails-3ms` | 9.1, 21.8 | 1.31, 1.34, 1.47, 1.34 | 4.3 |
| `dual-3ms` | 11.2, 76.3 | 1.26, 1.11, 1.33, 1.13 | 7.7 |
| `rails-10ms` | 1.95, 3.6 | 1.08, 1.09, 1.26, 1.10 | 3.2 |
| `pods-40ms` | 1.30, 3.6 | 1.15, 1.06, 1.94, 1.12 | 1.39 |

| Case, with an uplink at a quarter unless it says otherwise | TCP: first, median, worst | Datagrams |
|---|---|---|
| 64 hosts at real speed | 1.07, 1.07, 1.15 | 1.04, 1.04, 1.04 |
| 256 hosts at real speed, in trains of 8 packets | | 1.07, 1.06, 1.10 |
| 512 hosts, likewise | | 1.05, 1.06, 1.08 |
| 64 slowed hosts | 1.14, 1.18, 1.32 | 1.10, 1.13, 1.17 |
| **256 slowed hosts, with one frame a pair** | 1.19, 1.13, 1.26 | **1.30, 1.38, 1.58** |
| Experts beside sums at two sites, healthy | 1.49, 1.55, 1.81 | 1.28, 1.18, 1.23 |
| Two sites 5 ms apart, healthy | 1.47, 1.23, 1.23 | 1.46, 1.20, 1.21 |
| Two sites 20 ms apart, healthy | 3.55, 2.13, 2.64 | 1.85, 1.82, 1.82 |

TCP's figures are from 0.6.0, with other numbers of steps, but for the 64 slowed hosts. Those hosts, and the sites 5 ms apart, ran before the last changes. Datagrams lose where a pair has one frame a step and a link is slow.
The worst step of `pods-40ms` has its data by 1.25, and then waits for its commit.

[lockstep.md](lockstep.md) has what mended the large slowed cases.

## Left to try

- **Static routes** as channels whose ends are the plan's routes. Sheaves and twins could then go, and a cap on each flow would cost nothing there. Today it still costs up to ten times.
- **A healed link** is found by chance: a scout must draw it, and then win a low chance to move. On 16 slowed hosts that takes three steps. Traced routes would let all pairs of a rack share what one has learned.
- **A window for each receiver,** where a pair has hundreds of units in flight. One popular host then would not slow the frames to the others, and losses would say which link is full.
- **On fast links a lossy link** cuts the window as a full one does, since no queue can be seen there.
- **Two copies** of a unit that is lost at a step's end, which would save a round trip on long links.
- **ECN,** where switches mark, would show queues that are shorter than the hosts' noise.
