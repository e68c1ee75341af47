# Flapping cables, pauses and quiet rounds

## A cable that flaps

A port that was down for 0.7 s in every 1.4 was used whenever an echo crossed it, and each death cost about 0.2 s beyond its share.
Now a cable that dies within 5 s of its return waits until echoes have crossed it for twice its last life. The wait follows the latest life that echoes show, so it does not grow without need.

Six simulated hosts with two ports, static routes. A sound step takes 0.25 s, and one beside a dead port 0.46 s.

| Down, up | Before: while it flaps | After | Before: until steps are sound again | After |
|---|---|---|---|---|
| 0.7 s, 0.7 s | 0.28 to 0.68 s, mean 0.53 | 0.46 | At once | 2.3 s |
| 1.5 s, 0.5 s | 0.46 to 2.19, mean 0.61 | 0.46 | Not within 8 s: 0.32 | 2.3 s |
| 0.1 s, 0.3 s | 0.36 to 0.95, mean 0.55 | 0.46 | 5.5 s | 1.4 s |
| 0.2 s, 2 s | Mean 0.34 | The same: it is never called dead | At once | At once |
| One long cut | 0.46 | 0.46 | 6.6 s | 1 s |

On 16 real processes with the first of these flaps, a job kept 70% of its sound goodput before, and 100% and 106% in two runs after, beside a bound without that port. With hashing switches it kept 102%.
The later runs shared their cores with other work, which lowered the sound goodput from 0.79 to between 0.52 and 0.67, and so hides part of any cost.

The slow return had two causes. TCP had backed off on the connections across the link, so it seemed dead again: they are now dialled anew.
And each host kept its own suspicion for 10 s, while the coordinator saw a plan that fitted and asked for no deal: advice now pardons the link.

## Hosts that pause

On [256 machines](where-the-time-goes.md), steps of 2 MiB took 4.9 times their limit, and sound links were rated slow. The guess was that the ratings were the cause.
In a simulated star of 128 hosts, each port stood still for 3% of the time, and four for 40%, in pauses of 50 ms on average. Its first 25 steps took 2.6 to 11 times the bound, and ports were rated 0.03 to 0.36.

A pause holds up all of a host's ports, so among many hosts those must now queue for 0.5 s before an estimate falls. That left one wrong rating of the first four, **and the same times.**
So the ratings were not the cause there. Each of a step's five flights waits for the host that is paused longest, and a pause overflows queues, which costs TCP's timeouts.
With no pauses, 256 hosts take 1.08; with every wake-up late by 5 ms on average, 2.07. The machines themselves have not run again.

A first long step's slow rise did show such a cause. With calls spread over 8 s, the early hosts' few frames met pauses, ports were rated as low as 0.07, and the whole step was paced and replanned to them.
On two seeds that step took 1.17 and 1.55 times the bound, and left ports rated 0.1 to 0.3. It now takes 1.20 and 1.15, and leaves none below 0.9.

## Quiet rounds

Reports were over half of the agents' Python. A quarter as many at all times had taken a settled step from 1.07 to 1.18.

Now a round that follows one with no change is up to six times as long. In it a host only asks its pump, once a usual round, for a frame that is far overdue.
The first host that finds one, or begins a step, reports at once, and the coordinator then has all hosts report.

| 64 simulated hosts, slowed | Reports of a host in a sound step | That step | The step in which an uplink is cut; falls to 25%; to 70% |
|---|---|---|---|
| Before | 39 | 1.047 | 1.013; 1.036; 1.096 |
| After | 11 | 1.043 | 1.014; 1.039; 1.052 |

On 256 simulated hosts a sound step has 5 to 7 reports for 16, and a usual host's Python takes 7 to 8 ms for 12. Python was under half of the 15 cores that real agents kept busy, so this alone cannot reach the target of 9.

An alarm at 1.5 times the mean of the longest trips rang in most rounds, since a full link's queue is meant to grow. It now allows for that.
On static routes a job needs 48 hosts for quiet rounds, and has none while deals change, as they may throughout a step with uneven counts.

### On 256 real agents

`timeweave bench examples/larchmont --size 1MiB --steps 5`, with static routes, on a quiet machine of 32 cores. The two commits took turns. All bytes were exact.

| Commit | Median | Worst | Agents' core-seconds a step | The machine's |
|---|---|---|---|---|
| 0.6.0 | 1.069, 1.070, 1.057 | 1.087, 1.089, 1.071 | 36.7, 36.4, 30.1 | 62.5, 62.9, 53.0 |
| 3de19ce6 | **1.100**, 1.057, 1.055 | **1.137, 1.214**, 1.056 | 33.9, 29.9, 27.0 | 58.1, 52.3, 49.0 |

Agents use about a tenth less, and the machine still keeps 15 to 17 cores busy. But four of fifteen steps took over 1.09, and none did in 0.6.0.
That commit has many other changes, so the cause is not known. Quiet rounds are the first suspect: advice that is wrong now lasts up to six times as long. [They were the cause](running-whole-jobs.md#quiet-rounds-on-static-routes).
