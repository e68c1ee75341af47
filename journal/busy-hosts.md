# Busy hosts, and the time that a death costs

## A kill on 256 hosts

The aim is 2 s from a kill to the next good step. It took 2.6 to 3.5 s. `benchmarks.launching` was traced on 32 cores, with a time stamp at each stage in every process, and with profiles of the leader, the root, an agent and a rank.

| Wait | What the trace showed | Change |
|---|---|---|
| The death is noticed | Five refused connections, 50 ms apart, took 0.21 s. Scouts then rule out a firewall for 0.24 s | Refusals are 10 ms apart, and take 0.10 s |
| Ranks raise | Each rank first asked the leader whether the dead agent had stopped in order, and named all 256 agents. That was a quarter of the leader's time | It names the dead agent, and one answer serves a host |
| The test of contact | Each rank asked to reform, was told the anchor, and asked again | A wide group's ranks guess the anchor, and come with their answers |
| Ranks enter | On 32 hosts, a quarter of the ranks entered 0.5 s late. Each had its own test of contact, and all but a host's first waited for the next ping | One test serves a host |
| The root | It lingered for the dead host, and meanwhile pinged 199 members that had left, each with a search for a way. That was over half of its time | It lets go of a member at its farewell |

The changes were not timed apart, nor by turns with the old code. Each row is one run of 256 hosts with 8 ranks each.

| | Seconds to a good step, after each kill in turn | Messages in which agents asked |
|---|---|---|
| With only the shared test of contact, traced | 3.5; 5.9 under the profilers; 2.6 | 6,277 |
| All changes, `silence_s=2` | 3.8; **2.1; 2.2** | 3,485 |
| All changes, traced | 2.7; 2.3; 2.8; 3.2 | |

So the aim is **missed**. The last two runs lost about 7% of their processor time to other tenants. The first kill comes just after the start, while the group is still being planned.
In the last run the group had formed after 1.5 s, and the other 1.4 to 1.6 s went to 2,016 ranks entering it and calling. Before the changes, a recovery cost a rank about 14 ms and an agent about 75 ms.
That is 47 s on 24 cores, so one machine bounds this benchmark near 2 s. 512 hosts were not run again.

**A wrong guess.** With the guess forced on small groups, a simulated host that died during an election was admitted: its rank had taken the dead agent's answer to the leader by itself. Such a guess no longer counts.

**Not built.** No test of contact at all, if everybody who is absent is dead. A host that is cut off one way at that moment would then cost a failed step and a whole `silence_s`.

## A root that is behind

With `silence_s=2`, 32 simulated hosts whose Python took 20 times as long failed their first call. The root's queue of datagrams was up to 11 s long.

| Cause | Change | Result on the test's 12 seeds |
|---|---|---|
| The root counted silence up to now, though heartbeats lay unread in its queue | Silence does not count for as long as the last message read had waited | A member gave up instead |
| A member took an answer to an 11 s old ping for stale, though the answer said that the root had only just read it | That wait is no staleness, and allows the root as much more silence, up to 3 s | All passed, until other changes shifted the run and two failed |
| A root that was 8 s behind, and falling further, left 5.8 s between two answers | The allowance is all that the root says, within the default limit | All pass |

**An option that lost** is f2057e4f. Members of a wide group allow their root 3 s more when they are late themselves, so a frozen root is noticed that much later. The commit lengthened the limit *to* 3 s instead, and both simulated tests passed.
But [a real root](overload.md) has had no processor for 4 s, and a root that does not run cannot say that it is behind. That issue stays open.

## A starved coordinator

The leader already knew which agents stand still and which ports are sick. Such hosts now come last among coordinators, whether or not a job can leave them. That has only tests with scripted agents.

## An agent that kept growing

The second agent of a soak, which is the coordinator, gained 0.5 MiB in 10,000 steps with faults. Python's allocations in it were traced through 85 faults, in 460 s. Three things grew:

| What | Bound |
|---|---|
| Pieces of messages that had lost one. They grew by about 0.25 MiB in each of two minutes, and never shrank | 1,024 messages of any size. They now go after 30 s |
| The log of attendance. Leased steps add an entry only now and then, so it fills slowly | 4,096 entries, or about 1.6 MiB |
| Blocks of 200 bytes from making a status. They seem to be the interpreter's free list of tuples, and a full collection freed about as much | Probably 0.4 MiB |

The pieces were named from where they were allocated, and from the table that grew with them. No long soak has followed the change.

## Left to try

- Answer pings from a thread in C. A scheduler favours a thread that sleeps, so a starved root would answer and a frozen one would not. The 3 s could then go.
- Let an agent join for all of its ranks in one request, and hand them one decoded membership. Most of a recovery's processor time is per rank.
- Let the root ask once whether a dead agent had stopped in order, and say so in its verdict.
- Begin the scouts at the first refusal, which would save 0.1 s.
- Recoveries of 10 to 53 s were not reproduced. With 18 hosts on one core, the step with a kill took 7 s, of which a usual step is 1.8.
