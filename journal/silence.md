# The time lost to a dead host

**Problem.** From a fault to the next good step took 3.7 to 4.5 s after a kill, and 23 to 26 s after a freeze or a cut. Nearly all of it was fixed waits: 20 s of silence,
2.5 s of grace, 4 s for a test of contact, and then two plans.

## Noticing

| Option | Verdict |
|---|---|
| Scale every constant of liveness by the limit | Not built. Those about queues and stalls describe the network and the machine, and do not shrink because a job is in a hurry |
| A second, quick detector beside the first | Not built. It would need its own search for a way round a cut link |
| **Each group has a tempo. A peer or a process is asked at the briskest of its groups', and each group judges by its own limit** | Chosen. From a limit of 8 s up, the pace is as before |

A heartbeat is an eighth of the limit, which leaves several tries for another way after a cut.

An agent's own lateness lengthens a short limit. At first it did so without bound, and so did a majority that was heard 0.75 s late. A root that was always behind then took
a frozen rack for its own trouble, and the reform came after 29 and 30 s. With lateness capped at 0.75 s, and the majority given the whole limit, it came after 9 to 18 s.

## Reforming

A reform's grace now depends on what is known of the absent: dead, named as silent, or unexplained. A frozen rank on a healthy host used to be named only in words, so verdicts carry a cause with fields.

A closed connection proves that an agent is dead, but not its ranks, which could have found the next agent in the old 2.5 s. So ranks that outlive their agent say so, and get that time.
With no such word in 0.3 s, the host is dead.

Agents list their ranks every 3 s, and a list counted for 4.5 s. When the root's rack freezes, only the root is blamed, so the rest would be waited for that long. A list now counts for twice a short limit.

## Going on

| Option | Verdict |
|---|---|
| The controllers trim the schedule, verify it and publish it | Not built. Every host would wait for that, and then for its slice |
| **Each agent drops the lost hosts' edges from the slice that it holds** | Chosen. A part of a verified all-to-all loads no link more. The verifier does not run again, and the receipt names the old version |
| Trim trees too | A lost host may be inside any tree. Short calls of the other collectives run on an all-to-all's paths instead, and long ones wait for the planner |

Paths that relay through a lost host are left to the repair of frames. A short kind of call that began while the new direct schedule was being fetched stayed on the old one; it now follows.

## Results

Seconds from the fault to the last survivor's good step. `benchmarks.losses --silence-s 1` has a process for each rank under `run`.

| Hosts | Cores | Kill | Freeze | Cut |
|---|---|---|---|---|
| 12, before survivors took over their schedules; one run | 4 | 0.49; the root 0.52 | 1.34; the root 1.52 | 1.32; the root 1.49 |
| 12, with two ranks each: a rack; one run | 4 | 0.47 | 1.37; the root's rack 2.52 | 1.33 |
| 64; three runs, the last two on a contended machine | 32 | 0.53, 0.99, 1.22 | The root 1.51, 1.92, 1.93 | 1.46, 2.05, 1.86 |
| 64; one run | 4 | 2.55 | 3.64 | The root 3.14 |

So on 12 hosts the waits were nearly the whole gain. On 64, a new schedule that had to be planned came 0.3 to 0.9 s after the good step.

`benchmarks.launching --silence-s 2` has 256 hosts and 2,048 processes on 32 cores, and its step is a short all-reduce. Before, a kill took 6.1, 6.6 and 6.9 s there.

| Fault | Just after the first step, with no all-to-all to take over | Later |
|---|---|---|
| A kill | 4.5, 8.0 | 2.5, 2.8, 3.4 |
| A freeze | 6.1, 7.3, 7.6 | 4.9, 6.5 |
| A rack is killed | | 2.6, 2.7, 3.3 |
| A rack freezes | | 10.3, 15.8, 20.0 |

The pairs are from before the cap on lateness, and their third run did not end within its 110 s.

`benchmarks.losses --soak-s 1620 --silence-s 1 --block 262144 --slowdown 500` had no false alarm in 288 faults of links and switches, on 12 hosts and 4 cores. Tests shared those cores
for a third of the time. That too was before the cap. With it, 420 s and 77 faults had none either.

Those figures are from before the survivors' searches were rationed. [That entry](stopped-hosts.md) has the later ones.

## Three gaps in the short limit

| Case | Cause | Now |
|---|---|---|
| A root that was cut off for 1.8 s of a limit of 2 s blamed healthy hosts | It heard them again one by one, and the last few looked like a loss | Once most hosts have been silent together, the rest get three quarters of the limit to be heard |
| A freeze during another agent's restart was reported after 22 s | No agent watches a group while it resumes | The leader judges the hosts whose agents are still connected to it, so no restart is cut short. Simulated errors come after 5 to 11 s with a limit of 2 s. Most of that is the 8 s for which a rank's request counts |
| Going on took 22 to 26 s after an agent, a rank and the leader died together | The next leader had not seen the crash, and took it for a pause | Ranks that outlive their agent repeat the news. The same real run then reformed after 5.3 s |

## Pauses and forecasts

A long step's rate left out only its longest pause, so a second one looked like a slow link. Overlapping pauses now count as one. The forecast had also been what failed a pause that ran into a loss,
so such a run now has its own deadline, 28 s from its start.

The client's timer was expected to make the forecasts needless. But tests of long calls cover each of them, and only one rule serves short calls alone: the last look at 28.5 s. Removing it saved four lines.
In eight simulated cases the agents' verdict then came after 30 s, so the timer would have ended those calls, with no host blamed and no rank waited for in the reform. It stays.

Lost hosts were reported as "too slow" if their last messages had come late, or if the step had slowed before. Both errors now name the silent hosts first.
