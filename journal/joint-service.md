# One flow in the service

Figures are from `python -m benchmarks.service_jobs` on 4 cores of a busy machine, single runs, unless they say otherwise. The stand-ins for
the roots share those cores. [The benchmarks](earlier-figures.md#starting-a-large-job) have later figures.

## The problem

`plan` had [joint paths](joint-paths.md), but the service solved each group alone, on an even share of the links. A job of 160 groups had 52 schedules after 130 s, and a
call fails after 28 s without one. `job submit` refused a workload with groups. One all-to-all of 1,024 hosts among 4,096 took 39 s to solve under a
profiler, was cut short at 1.28, and took 9 s more to slice.

## The design

The queue still holds needs, and each group still has its own version. What is new is that a job's waiting needs leave the queue together.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is the flow kept? | Nowhere. Each plan's record has its bytes on each link, and a replan reads its routes from the running file | In a worker's memory. Workers die and leaders change, so it would need this path anyway |
| What is stored? | One whole file for each group, 110 KB on pods, nearly all of it the topology | One file for the job. A version would no longer be the hash of a file, on which storing, repair, rollback and every follower's slices rest. The topology as columns packed only to 65 KB |
| What is a group's share? | Its part of the bytes of calls of its own kind | `plan`'s, by which all calls end together. A short call would be planned to last as long as the job's largest |
| Are all of a job's calls one flow? | Those within 16 times in size | All. Beside large calls, small ones weigh nothing and would not be spread. I did not measure this |
| Who verifies? | Up to four workers, from the encoded files | The worker that solves. Verifying and slicing are over half of the work |
| Which jobs? | 256 groups, or 50,000 groups times links | Every job. See below |

## What each change gained by itself

`pods-training` has 384 groups, and each asks for two schedules.

| Change | Before | After |
|---|---|---|
| Batches: first slices; after a dead spine | Not in 130 s, for a smaller job | 14.6 s; 11.8 s |
| The cutter no longer splits its edges into a list for each of 4,096 hosts | 25 s of the workers' 94, under a profiler | None |
| Small files and schedules are packed and verified without threads: time in the container; in the verifier | 7.4 s; 14.7 s, likewise | 3.1 s; 5.5 s |
| The leader: silent hosts as a mask; no search for coordinators among hosts without agents; claims spread in C | 6.8 s; 8.9 s; 3.8 s, likewise | 0.2 s; under 0.5 s; 1.4 s |
| Those three, and the verifier following one table at a time | 14.6 s; 11.8 s | 10.6 s; 5.4 s |
| Joint paths for 1,024 hosts: the solve alone, and its ratio | 39 s, 1.28 | 3.1 s, 1.04 |
| Runs of 16 pairs in the random order, for the cache | 3.1 s | 1.7 s |
| A host's messages take their time beside its bytes, and not before them | 1.040 | 1.001 |
| A summary is compressed once for 1,024 slices: first slices; after a lost host | 5.2 s; 4.3 s, under a profiler | 3.6 s; 2.4 s |
| No epochs for agents, 256 hosts on pods: the solve | 1.18 s, under a profiler | 0.63 s |

The profiler was sampled half as often in the later runs, so its rows overstate the gains.

## What failed

- **Sharp prices alone, under skew.** With five draws of Zipf 0.6 on the planned routes, the fullest link of a wide all-to-all took 1.28 and 1.34 times the
  tightest cut on average, at 512 and 1,024 hosts. The priced flow gives 1.017. I first suspected the worn uplinks of fast racks. It was worn ports: beside a full link a
  port's price is nothing, so a worn one got half of its host's bytes. Multiplying a route's price by the squares of its ports' fills gives 1.03 and 1.04.
- **Sampling paths by the ports' numbers.** On rails those step by a multiple of the spines, so all 64 ways saw one spine: 1.28, against 1.01 with a counter.
- **Listing a small slice's paths in another order**, to spare a sort. Two simulated fault tests then failed by small margins, so small slices keep their order.
- **Pieces of 128 KiB for agents' envoys.** Small shards then had none. These are median steps in the simulator, slowed 500 or 1,000 times, one run each:

| Job | Even shares | Joint, 128 KiB | Joint, 16 KiB | Joint, 4 KiB and deeper trees |
|---|---|---|---|---|
| 72 random groups of all three collectives, 16 hosts | 1.47 | 1.71 | 1.25 | 1.30 |
| 80 regular groups of all three, 32 hosts | 1.44 | about 1.8 | 1.58 | 1.50 |
| `small-rails`, 11 groups, with its faults | 1.085 | 1.093 | | |
| `small-sites`, 12 groups, with its faults | 1.53 | 1.68 | | |

A piece now follows the ports' rate, from 16 to 128 KiB. Neither method wins on small clusters, where solving alone is quick, so those keep even shares.

## The second pass

The job then started in 10.2 s on 8 idle cores, and no sooner than on 4 busy ones. I logged every task, replayed the workers' under a profiler, and profiled the leader by
its thread's own time. Of the leader's 30 s under that profiler, claiming links after each single request took 5.6, and looking through the queue 4.0. The groups
missed the first batch, so there were two in a row, and then a second look.

| Change | Before | After |
|---|---|---|
| Requests that come together share one refresh; a long queue gets 5% of the time; a batch gathers for up to 2.5 s | Two batches and a second look | One batch in one run of five, on 3 busy cores |
| The cutter makes all rows once; small columns' layouts are remembered; facts are packed sparsely | 0.30 s to verify and cut 16 schedules | 0.21 s |
| Both, on 3 busy cores: first slices; final ones | 17.0 s; 23.4 s, with the leader under a profiler | 11.5 s; 17.1 s, and 9.7 s for both with one batch |
| After a fault, the groups that it has hit are reviewed first | | Not measured alone |
| A wide schedule is cut by the worker that solved it, while it is verified | Three more workers each decoded it, two of them cold | Not measured alone |

On those 3 cores the workers' processor time is the limit. Gathering for up to 4 s always gave one batch, but first slices came no sooner (11.8 s), so I left it.
A wide replan takes 3.0 to 3.9 s there, against 3.2 to 5.0 before. None of this was measured again on 8 idle cores.

A worker's threads each kept a heap, so it passed 1 GB, was replaced, and lost its route tables. With one heap it stays at 0.65 GB.

With 1,024 groups the benchmark never ended. Its roots shared four connections, so most requests made a new one, and I infer that the busy leader turned those away until
groups fell silent. With a connection each, all had slices in 45 s on 3 cores. A batch that took over 8 s also got a fallback flow, which is as much work, so patience now grows with the batch.

## Relay buffers

Each flow used to divide whole buffers among its own calls of one kind. So a late group, or one of another kind, was given room that others had.

| Option | Why not, or why |
|---|---|
| Leave it to the second look | The excess lasts until then, and that look kept a schedule whose routes had not changed |
| Publish even parts, and hold a larger one back until the others have shrunk | Two groups that each grow on one host and shrink on another wait for ever |
| **Plan for the lesser of the even part and what is free** | It fits in whatever order versions are given. A late group is replanned once more |

The leader also refuses any version that does not fit its ledger, which covers concurrent flows and returns to earlier versions. The ledger counts versions as they are given, so a
group may run one more step on its larger one. Groups on the very same hosts count as one.

At first a group that was solved alone was not counted. Two reduce-scatters with hosts in common then had verified peaks of 7.3 and 5.4 MB, and buffers of 8.4 MB. Such a group now takes its even part at once,
and keeps it when others leave. Planning it for what is free was not tried: that is often nothing, and a wide group would be solved twice. So the excess lasts until the others have been replanned.
Its sums on hosts outside the group are still not counted. Nor is there a ledger in a job that is not planned jointly, where it would replan a group whenever another came.

## What is left

- Solving alone stays, for small jobs, for groups of over 128 hosts, and for those that need relays. A torus with hundreds of groups still starts slowly.
- After a flow has failed twice, its groups stay on even shares until their links change.
- A group that is solved alone is not counted in its job's flow.
- Every slice carries a row for each link in use: 218 KB compressed at 1,024 scattered hosts. Serving all of those takes longer than cutting them.
- Groups that remain are not given larger shares when their siblings leave. The coordinator speeds them up.
