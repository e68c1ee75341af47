# One closed loop

## The problem

The first release paced each step by the rates in the topology file, less a margin, and left a bad
link by timeouts. That gave 1.04 of the bound where the file was right and one group ran. It could
not see a link that was 10% slow, a file that was too low, or another job. Each of those had grown
its own special case, and the Python data path took about 2 times the bound on `ladder-16`.

## The timetable

An all-to-all's plan is front-loaded: it fills each link epoch by epoch. Run as planned and without
feedback, it gave 1.14 on the `small` workload and 1.26 on `ladder-16`, since the order within an
epoch piles frames on one link at a time. Now each edge spans the whole step, at a golden-ratio
phase within its two busiest links. That gave 1.025 on `ladder-16`. Trees keep the plan's times.

## Where the decisions are made

| Option | Result |
|---|---|
| Each sender judges its own paths | Not built. At 256 hosts a pair has one frame a step, so a sender sees a link about 30 times in 3 s |
| One coordinator for all groups of a fabric | Chosen. It sees every frame, and sharing among jobs is the same sum. A round takes it about 20 ms at 256 hosts |

Repair stays with the senders, so a step needs no coordinator to finish.

## Estimating a link

| Tried | What happened |
|---|---|
| Bytes acknowledged in a round | Healthy links were rated 0.05-0.7: acknowledgements come in bunches. It is in the commits up to 47388d6 that precede "Estimate a link's rate from what was sent" |
| Bytes sent between two frames, over the time between their exits | Kept. It holds only while the link is busy, and most later errors were false "busy"s |
| The least delay as the queue | Too low on links in a row. Least squares over the paths replaced it |
| Counting what leaves a long queue | Rated a port at 5% as 27% or 3%. Removed in "Raise a slow link's rate only when frames cross it quickly" |
| Raising idle or calm links back to the file's rate | A link at 6% was back at 100% between two steps. Now only frames that cross quickly raise it |
| Taking a link whose rate has doubled for whole | False recoveries. Never committed |

Three faults took long to find, because each confirmed itself:

- A slow link's own time for a frame counted as a queue. The link then looked busy, its load passed
  for its rate, and a link at 25% stayed at 11%.
- The sums from a slow spell outlived it, and pulled a healed link back to 0.6-0.8.
- Reports crossed the slow link, so the whole estimate lagged by that link's queue.

## Prices

A price integrator with a gain of 0.9 swung between 0 and 5. A feed-forward of each link's lost
allowance with a gain of 0.25 settles. Scaling windows by a link's factor gave 1.34 when the whole
file was 4 times too high, so "slow" is now relative to the other full links.

## 256 hosts

The wrong guess was that a loop which settles on 32 hosts would be still on 256. There a link
carries about 480 frames a step, so any new deal adds 4-5% of chance to its load, opens new
connections, and costs each host 1.5 ms.

| `larchmont`, slowdown 1000, 32 cores | Median over the bound |
|---|---|
| No feedback at all | 1.06 |
| Prices always on | 1.30 |
| Nothing learned while hosts are short of processor; dead bands | 1.17 |
| The plan's own paths kept until links clearly differ | 1.14-1.21, with a few drops a step |

What remained was the pace. The loop kept the usual link's queue at four frames, and among 64 full
links the longest queue was then near overflow. So with many full links it now sends no faster
than their rates, unless nearly all are calm. [The earlier figures](earlier-figures.md) have the result.

On 16 cores the loop at first rated links down to 1% and failed a step, since acting on delays
costs more processor still. Hence the rule that it learns nothing then.

## What is weak

The estimator has many thresholds, and the simulated cases in `test_repair.py`, `test_spine.py` and
`test_hashing.py` pass by a few percent. Small edits flip them. An estimator with an explicit noise
model for each link's queue and rate would be the next design to try.
