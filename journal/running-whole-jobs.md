# Why agents ran whole jobs at twice their bound

Whole jobs were planned near their bounds, and simulated agents took 1.8 to 2.4 times as long. The job of 2,048 hosts took 2.7 in its first step, and then ran out of memory.
A model traced them: eight times a bound, it printed the busiest links' use, and each kind of step's speed, timetable and real progress.

All figures are simulated steps over their bounds, with `--connect`, trains of 8 packets and Python free. Each is one seed, and static routes vary by about 0.15 between steps.
The small jobs are `fabrics.whole_step` on 32 worn hosts: on four rails (a bound of 11 ms) and on a dragonfly (66 ms). "Pods" is the target job on 32 hosts (450 ms).

## The causes

| Cause | Seen as | Change | That change alone |
|---|---|---|---|
| `connect()` fetched no plan for experts, and a dispatch's two short calls each waited for a plan of their own | Links idle for 250 ms | An outline names its experts, and a short call that no outline serves runs on the direct schedule | Hashed rails' first step: 28, then 23 with the first half, and 1.34 with both |
| A step opened at one over the number of its host's open steps, and kept that speed. A step of 20 ms never gets advice | A dispatch at a fifth of its speed, long after the other four calls had ended | `send/rivals.py` divides again whenever a step opens or its timetable ends | Rails: hashed 1.74-2.09 to 1.37-1.42; static 2.2-2.4 to 1.63, with one step in three at 4 to 6 |
| Groups with few frames a link had no reflexes, so a lost tail waited for Python or for TCP's timer | Those steps at 4 to 6 | A plan that has only a part of a shallow link has reflexes | Static rails: 1.41-1.68 in ten steps |
| Each small step had a whole part of a link, however many there were | The job's longest step at 0.05-0.12 of its speed for a quarter of the bound | Together they have as much as the large steps, or what those leave | Pods, the worst step: hashed 1.31 to 1.23, static 1.22 to 1.14. The second row's change was in too |
| A joint plan never seemed to fit, since each group was judged alone. So all were dealt anew, and the deals rang | The fullest link had 1.12-1.19 of the bound's bytes, with nothing resent | A job's groups are judged together | `siblings-32`, two seeds: 1.08-1.27 to 1.06-1.07 from the third step |

The latency in the bound and the simulator's own error were not the cause. Of what is left on the rails, the fullest link's bytes are 1.1 to 1.3 of the bound, and a dispatch first spends 3 ms on its counts and tables.

**The static dragonfly did not gain.** Its later steps took 1.24-1.29 before and take 1.20-1.41, though its first fell from 22 to 1.4. The old rule was slow by accident, and so lost fewer packets.

**Short steps of datagrams may have lost a little.** On one seed, `dual-3ms` has a median of 1.23, and 1.21 with the old division. With frames of 60 KiB, as before they grew with a port's rate, it has 1.12.

## On 128 hosts

These have the shapes of `rails-step` and `dragonfly-step`, and were not tuned to. Each cell is a first step and then four more, from one run. The new commit also has others' changes.

| Job | 90383f79 | a02eeed8 | The fullest link's bytes now, over the bound's |
|---|---|---|---|
| Rails, hashed | 58; 2.16-2.18 | 1.54; 1.39-1.49 | 1.12-1.19 |
| Rails, static | 64; 2.23-2.29 | 1.59; 1.57-1.67 | 1.30-1.34 |
| Dragonfly, hashed | 19; 1.29-1.48 | 1.67; **1.44-1.63** | 1.22-1.29 |
| Dragonfly, static | 7.2; 1.54-1.75 | 1.72; 1.52-1.75 | 1.19-1.28 |

**The hashed dragonfly's later steps got slower.** With the old division they take 1.34-1.58, and with frames of 60 KiB 1.33-1.44 in three steps. So both changes cost it something.
Its trunks are filled by other hosts' groups, which a host does not see, so datagrams open too fast there.

## What lost

| Try | Result |
|---|---|
| No division at all where switches hash, leaving it to windows | As good as the old rule, but six times the drops on the dragonfly, and a healthy link rated 0.12 |
| Steady speeds for steps of any length | The hashed dragonfly took 1.47-1.76, for 1.23-1.48 |
| On static routes, dividing only by the links that the host's own steps are seen to share | The dragonfly took 1.44-1.70. Other hosts' groups fill the trunks, so each further kind of call now counts in full |
| One window a link for all of a host's steps: the sum of their shares, or the greatest | 2.4-5.3, and 1.2-4.1. The guess was that a host of many groups had too little. But TCP loses more from one overflow than from a small window |
| No reflexes | Up to 9.8 |
| A smaller gain for deals among siblings | Better on one seed, and 1.43 on another |

## The job of 2,048 hosts

Its memory was tables of 60 KiB frames, each version's arrays over all 37,000 links, and a page for every buffer.
A frame of datagrams may now hold a two-thousandth of its busiest link's bytes, datagrams' versions share one table of windows, and the simulator's hosts share their spare buffers. Sums that wait also take no room there, which gained nothing on 64 hosts and was not measured alone on more.

`pods-target`, on the service's plans, with trains of 16 packets and Python free:

| Step | Over the bound | Packets dropped | Processor time to simulate |
|---|---|---|---|
| The first | 1.021 | 0.8% | 693 s |
| A spine dies | 1.009 | 0.4% | 567 s |
| An uplink also falls to a quarter | **1.264** | 0.4% | 616 s |

That is one run, in 19.6 GB, before the day's changes to the datagrams' windows and before the third and fifth rows of the first table. The earlier 2.70 had Python's time charged and trains of 10, so the two differ in more than the code.
The bound is one worn host's ports, which neither fault touches. In the last step, that host's group kept a speed of 0.65 for a quarter of the bound, and its ports then stayed 10 to 30% idle.

## Three tests that had begun to fail

**The history with a storm of resets.** Bisection named a commit that only shortened some reports. With the network's chances drawn anew, that history failed in 4 runs of 4, so it had passed by luck.
Its plan repeats 148 times, so its frames had 8 bytes under headers of 80. With one relay dead, the headers and answers alone needed 13 to 19 s of one port.

| Try | Histories that ended in time | The first step |
|---|---|---|
| Smaller windows on very slow paths | 1 of 5 | 28 s |
| Small frames wait for half a window and leave together, and breaks behind a queue strike no link (the commit "Try letting small frames leave together") | 3 of 6, as without them on that commit | 24-29 s |
| Treating a storm of resets as one of damage | 2 of 4 | 22-28 s |
| **A sum's pieces of under 160 bytes share frames, unless room for them is granted one by one** | 6 of 6 | 6-8 s |

**A job that takes turns with others.** It failed by chance at a thin margin, and so did the four jobs that then begin together. An opening step now gives back 0.25 of its lead and not 0.33.
On the test's seed and two others, which also chose that value, the lone steps went from 1.12-1.15 to 1.12-1.14, and the joint ones from 1.08-1.16 to 1.10-1.13. The margin is still thin.
A smaller weight for closing steps did as well there, but a short job beside a long one then took 2.22 times its time alone, for a limit of 2.2.

**`siblings-32`** is the last row of the first table. Release 0.6.0 had the same cause, and its steps took 1.09-1.22.

## A host whose ports are all slow

After a change to the planner, one such step took 1.62 times its bound. Its spare paths were the first four shortest routes, so its cable to another host idled while frames waited for the other ports.
One path by each port now comes first, and it takes 1.53. That cable still idles towards the end, and the earlier plan took 1.12.

## Quiet rounds on static routes

`timeweave bench examples/larchmont --size 1MiB --steps 7`, on 256 real agents and 32 quiet cores, by turns. All bytes were exact.

| 432ac9d7 | Median | Worst | Agents' core-seconds a step |
|---|---|---|---|
| With quiet rounds | 1.073, 1.074, 1.072 | 1.098, 1.093, **1.173** | 36.4, 37.9, 31.9 |
| Without | 1.057, 1.057, 1.079 | 1.073, 1.073, 1.085 | 35.5, 34.9, 39.4 |

Other tenants disturbed the last run without them. They saved no processor time that shows, so static routes no longer have them.

## Left to try

- Report a step's real progress beside its timetable's. A step that windows hold back seems nearly done, so the coordinator gives its links to others.
- Let a plan tell each group how full its kind makes each link. A host could then divide trunks as exactly as it does its ports.
- Speed an advised step up when another on its host ends. At 2,048 hosts a round is much of a step.
- On static routes, a large reduce-scatter still gets healthy ports rated 0.3 to 0.9. Its frames wait for each other, so a link is offered less than its pace says. Steps could say that they are trees, as datagrams' do, and only a deep fall be believed under one. `links.py` is still a heap of cases.
