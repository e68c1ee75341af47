# Every byte passes a window

## The problem

A *brief* step has at most 256 KiB on any link, so it fits the switches' queues, and 0.7.0 sent it with no window. Nothing limited how many were open.
Two hosts with 28 groups sent 4.5 to 6 times their payload, and failed calls that the links could carry in 11 s. Beside 32 such groups, another job's call of 3.2 s failed.

## Options

| Design | The 28 groups | Why not |
|---|---|---|
| A window for each group | Not built | 28 opening windows are the same flood |
| One window for all of a host's frames | Not built | A paused peer would close it for every job's long steps too |
| No window for a step that is alone, and one for the rest | Not built | Many jobs with one brief step each collapse a shared uplink in the same way |
| One relay's flow for all brief steps, with frames waiting at their channels | 19 s, and 1.2 times the payload | Its target queue was one datagram's time, so links ran empty. By reading, a barrier to the same peer also waits behind the whole backlog |
| One window for all brief steps, with frames waiting ahead of their channels | 15.2 and 13.3 s, and 1.2 times | One job's slow peer closed it for all: another job's call of 0.03 s took 36 s |
| The same for each job | The same | A slow host held up the job's calls between healthy hosts, for 2.4 to 4.7 s |
| **The same for each job and set of hosts** | 13.2 and 12.5 s, and 1.1 times | Chosen |

## The design

- Frames wait in their step's line, and steps take turns, so a new one gets a share at once. A frame that waits there has not been launched, so Python does not take it for overdue.
- A flow with no timetable *needs* its backlog, up to 256 KiB. As for a paced flow, a window far below its need has a longer target queue and smaller cuts. That keeps slow links full, and also keeps a relay's window open on a lossy cable.
- A step that finds the window empty opens it to its own size, but to no more than four times what it was. So a lone step leaves at once as before, unless the last ones met congestion.
- It opens to at most 0.2 s of a slow path. With 256 KiB, the first round of the simulated case had a queue of 1.8 s and took 1.59 times its bound. With the cap it has 0.3 s, and takes 1.28 times.
- It opens less by what the host's other such windows have under way. In a simulated mesh of 25 pairs with two groups each, hosts send 1.75 times the payload with this rule, and 2.1 without. With no windows it was 3.6, and with one for the job 1.6.
- On a long path it opens to what the path holds. From 256 KiB, 32 groups' calls over a round trip of 0.2 s took 3.5 s, and now take 1.2 s. In the simulator, 1.6 times the payload is then sent.
- Losses with no queue to be seen do not cut it below 256 KiB. Without this rule, four calls over a simulated cable that loses half took 8 to 14 s, and with it 1.6 to 3.5 s.
- Steps whose frames average under 2 KiB skip the window while under 256 KiB of their kind is in flight. So a barrier waits for no payloads.

## What is left

The agents' own messages have no window. In the simulated case, 100 groups of 48 KiB take 1.9 to 2.1 times their bound, and those messages are a quarter of the payload.

The mesh above still sends over 1.5 times its payload, and gets healthy uplinks rated slow. Brief steps of one window take turns whatever their priorities.
