# Judging a link beside its parallels

## The problem

`small-rails` has 24 hosts with four ports each, eleven groups, a port that flaps, a port at a tenth, and a dead leaf. The simulator gave it a median of 1.10 times the bound and a worst step of 1.26.
Its first run with real bytes gave 1.20 and 4.23. That run had five cores, and simulations shared them during its first steps.

| What the logs showed | Cause |
|---|---|
| The slow port was dead, whole and dead again, and steps took 1.5 to 4.2 | Frames of ten connections interleave, so none arrives for a second. A late echo then brought the port back at its whole rate |
| Healthy uplinks of its leaf were dead too | Their frames had arrived, but the answers waited at the slow port |
| A healthy bundle was reported dead seven times | A spare coordinator, which a few hosts had followed, repeated its belief each time that the first corrected it |
| Rounds of 0.4 s, in the simulator | Reports could have 1% of the coordinator's ports whenever those were full |

## The idea

A link's *parallels* are its host's other ports, or its switch's other uplinks (`coordinate/parallels.py`). They show what frames wait elsewhere on their way. And they make a wrong
suspicion cheap, so a link that has them need not be proved bad before frames leave it. A link with none keeps nearly all of the old rules.

Each figure is a single simulated run unless it says otherwise. Rows that say "together" were not measured apart.

| Rule | Gain |
|---|---|
| Reports may use more of full ports while several flows run, or if other links will be full for longer | The step after a leaf's return: 1.35 to 1.15, with a simpler form of the rule |
| A *minor* link, far slower than its parallels together, sets no pace until it is offered 1.5 times its rate. It is dealt only what it can deliver before the step ends. A silent link is left before it is proved dead. A host with one slow port of several may resend | Together: runs of a slow uplink with a later step over 1.1, from 2 of 10 to 0 of 10. The worst step beside the slow port, from 1.35 to 1.18 |
| A link whose frames wait three times as long as its parallels' is *jammed*. Hosts are told that it is slow before it has been measured, and the controllers are not | The step in which an uplink falls to a quarter, on four seeds: from 1.37-1.43 to 1.06-1.12 |
| Both directions may be jammed with no frame arriving, and a frame on a bad link is overdue after 0.25 s at most | Together: the step in which one of four full ports falls to a tenth, on three seeds: from 1.31-2.25 to 1.29-1.38 |
| A link that hosts have overfilled cannot fall while TCP recovers, and a frame across a trunk waits out one full queue before it is sent again | Four jobs that each open at the whole rate: from 4 failures in 5 courses to 2 |
| A minor link that is never busy is measured by its quickest frames | A port at 5% is named within a point in 4 courses of 5, from 1 of 5 with the rules above. Before any of them it was 3 of 4 |
| A port that answers late after a silence comes back at an eighth. An overdue frame whose way back is bad accuses that cable alone. A coordinator takes another's word that a link is back | Not measured apart. The first two alone made the worst step worse, 1.35 from 1.23, since the port was then used at all |

The first rule for jams also fired on the last of several full links to drain, and on cables between hosts, where a way round two cuts then took 6 s for 0.1 s. So a jam's queue must be growing, and such a cable has no parallels.

With the first two rows and the last, a run of 27 steps with the same three faults and real bytes gave 1.13 and 1.25. On the last source, which also has fans, it gave 1.13 and 1.50. That was its first step; the worst later one took 1.38.

## A switch that returns inside a bundle

Where no route is known, frames are paced to what is left of a bundle, so they cannot show that the rest is back. A datagram's hash is fixed, so the coordinator keeps repeating those that are always lost
(`coordinate/holes.py`). The estimate is now whole again within two rounds. The next steps gained only a little, from 1.57 and 1.44 to 1.49 and 1.38: few connections cross the returned spine at first, so the estimate falls again.

A slow bundle's first probe is now 1% and not 12%. On four courses of a blind slow uplink, that took the steps from 1.22-1.33 to 1.20-1.27. Four times the margin for a bundle's first fall gave 1.34-1.83.

## What lost

None of these few lines was committed.

| Tried | Result |
|---|---|
| A pace that discounts what it has already drained | No gain beyond chance |
| A plain count as the floor of every estimate | A port at 5% stayed at 7 to 8% |
| A direction that falls takes the other's estimate | It replaced a right 0.25 with a wrong 0.34 |
| No fall of a bundle for 2.5 s after its return | 1.48 and 1.37: nothing |
| Four times the kept queue | The healthy median fell by 0.02. It was not tried on other cases, where a longer queue delays small steps |

## What is left

- The busiest ports of a healthy step of `small-rails` carry 1.05 to 1.10 times the bound's bytes. We did not break that down. They also idle for about 3% of the step, while the queue of its opening is drained.
- Healthy `small-pods` takes 1.27 with no route known, and the step in which a switch dies takes 1.4 to 1.6. A slow uplink inside a bundle costs its first step 1.75.
- In 2 courses of 5, a slow uplink is reported to the controllers more than once.
- Behind a token bucket, quick frames can still clear a host's only port wrongly.

## With real bytes

Whole workloads on 151efea0, twice, beside one run of e277e9d. Four testbeds ran at once on 8 cores each. Each cell is the median and the worst step after the first.

| Workload | 151efea0 | e277e9d |
|---|---|---|
| `small-pods` | 1.25, 2.87; 1.28, 2.90 | 1.40, 2.71 |
| `small-rails` | 1.11, 1.47; 1.11, 1.57 | Not run |
| `small-sites` | 1.62, 3.98; 1.54, 2.97 | 1.69, 3.89 |

So the simulator is far too kind to `small-pods`. There the step in which a leaf dies takes 2.7 to 2.9, where e277e9d takes 1.8. The one in which an uplink slows takes 2.1 against 1.5,
and healthy steps take 1.22 to 1.28 against 1.18 to 1.24. None of this has been diagnosed.
