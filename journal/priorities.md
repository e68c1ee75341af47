# Priorities within a job

## The problem

Beside a reduce-scatter of the same job, a token all-to-all took two to seven times as long in simulation, and its worst calls 25 times. The coordinator gave both a fair
part, but that was the smaller cause. A reduce-scatter keeps frames waiting at each host's windows, and a token frame needs room on four links at once, so it could wait until the other step had ended.

The copies of shards already gave way, by a mark in their group's name. That worked only within a host, also for other jobs' steps, and it hid the held step from the coordinator. It is now the lowest priority.

## Where the priority lives

| Option | Outcome |
|---|---|
| In the group's name | Not kept. Ranks that differ would make two groups and wait for each other, and NCCL lets them differ |
| In the controllers' orders | Not built. Orders come after a group's first calls |
| In each rank's attachment to its agent | Chosen. It bears only on paces, so nothing need be agreed or stored |

## Dividing the links

A tiny weight for lower steps fails on paper: where the higher step uses little of a link, the job's share of the rest goes to other jobs. So the coordinator first shares with no regard
to priorities, and then divides again only what each job got, and what nobody wanted. Other jobs' speeds are the same numbers as before.
Advice says for how long a step is held and how fast it may go after that, so it resumes without waiting for a round.

## What each change gained

These are single simulated runs at slowdown 1000, on eight hosts in two racks, beside a reduce-scatter of 64 MiB. Each cell is the token calls' median and worst over their time alone.
The changes were added in this order.

| | Same hosts, 1 MiB | Same hosts, 4 MiB | Only uplinks, 1 MiB | Only uplinks, 4 MiB |
|---|---|---|---|---|
| The timetable stops, on the host's own word or on advice | 1.67, 11.6 | 1.17, 1.27 | 1.59, 1.81 | 1.58, 1.92 |
| The pump also keeps the frames that are already due | | | 1.59, 1.81 | 1.51, 1.70 |
| A round ends early when a higher step begins | 1.03, 12.4 | 1.17, 1.27 | 1.70, 1.85 | 1.36, 1.69 |
| A host holds on until the higher step's frames are answered | 1.29, 2.03 | 1.06, 1.13 | | |
| Half the lead for a higher step | 1.15, 1.89 | 1.06, 1.12 | 1.45, 2.10 | 1.33, 1.55 |
| 0.4 of the lead, and a quarter of the windows for a lower step | 1.12, 1.90 | 1.07, 1.21 | 1.44, 1.62 | 1.14, 1.23 |

The median of 1.03 is low only because one call outlasted the reduce-scatter, and the rest ran alone. The shorter lead costs a call of 41 ms alone 4 ms, on four racks at slowdown 200, and longer calls under 2%.
A lower step's slower pace and missing lead were there from the first row, and were not measured by themselves.

## Wrong guesses

- I expected a stopped timetable to stop a step. A reduce-scatter went on sending for 0.2 s from its backlog, which is why the pump can now halt a run.
- Marking the higher step's frames as urgent changed the worst call from 12.3 to 11.6. They went first at one window, and lost the next meanwhile.
- A hold that ended with the higher step's timetable left two of its frames unsent, and they then waited 0.3 s.
- The first real runs showed 1.6 to 2.7. At slowdown 1000 on two cores, hosts began their calls up to 250 ms apart, and the calls that began together showed 1.1. The results below are at 4000.

## Starvation

The old floor, a tenth of the planned speed, lets the two steps of a short all-reduce take 30 s, which is the client's limit. A step now has 2 s of credit and then a sixth, which makes 22 s.
At first a starved step could earn its credit back. Hosts then stopped by turns, and a step that should have taken 14.3 s took 16.2. It now keeps its floor until it ends.

The floor was at first only a pace. A window counts all steps' frames, so a lower step with a quarter of each could send nothing while a long higher step kept them full.
In simulation, an all-to-all of 11 s beside ones of 21 s stood still and failed after 91 s. A starved step now has whole windows, and so has one whose frames are 2 s behind the end of its timetable. That call takes 62 s.

## Held steps and slow links

A healthy port was rated at a third of its rate as a higher step ended. The held step had earned it blame, the uplink's queue kept that up, and the port was then delivering little.
Three things made that pass for slowness: the coordinator counted on the advised speed, a deep link is expected to carry 0.4 of its rate, and one with a long queue all of it.

| Option | Outcome |
|---|---|
| Count the speed that hosts report, and drop the first expectation on a held step's links | The port still fell, by the second |
| Drop both there | An uplink that really had a quarter of its rate was not found in 2.5 s, on three seeds |
| Drop both where little is offered | The same, since dealing empties a slow link |
| Drop both where the other steps' plans leave room | Chosen. That uplink is found within 1 s, exactly as with no exception |

Both results were partly luck, as more simulated seeds showed.

- Where the groups share only uplinks, the higher step's own port got the blame, and fell to 0.4 on one seed of eight. Extending the exception to all of the job's links only put that off by two rounds.
  Such a link must now also deliver under three quarters of what it is offered. That seed and three others then rated no healthy link slow.
- The slow uplink went unrated for 3.5 s in 3 of 12 runs, two of them with no priorities. A round with no frame on a busy trunk restarts every other link's count of busy rounds, as that trunk may be cut.
  A slow cable has many such rounds, so its two directions kept restarting each other. They no longer do, and it was found within 1 s in all 12.

## Real bytes

`benchmarks.priority` ran on two shared cores at slowdown 4000, with 24 MiB of gradients, which take 3.8 s alone. Each figure is from one run of two or three rounds: the median and the worst over the time alone.
The loss is the reduce-scatter's, over the time that the token calls take alone.

| Groups | Tokens | No priority | Priority 1 | Loss |
|---|---|---|---|---|
| Same hosts, PyTorch | 1 MiB | 1.24, 10.2 | 1.12, 1.19 | 1.09 |
| | 4 MiB | 3.67, 4.16 | 1.06, 1.09 | 1.06 |
| Same hosts, plain client | 1 MiB | | 1.16, 1.26 | 1.21 |
| | 4 MiB | | 1.03, 1.03 | 0.99 |
| | 64 KiB, on cores that tests also used | 3.44, 9.22 | 4.04, 7.18 | 0.52 |
| Only uplinks, plain client | 1 MiB | 1.72, 1.93 | 1.32, 1.44 | 0.12 |
| | 4 MiB | 1.69, 1.72 | 1.09, 1.11 | 0.81 |

The target was 1.2. Short calls miss it, since they wait for frames that are already queued, and for advice where no host is shared. Only a second queue in the switches would mend the first.
