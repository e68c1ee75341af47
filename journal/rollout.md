# Rolling a version out to 1,000 agents

All timings are from one 32-core machine that ran the agents, their ranks and three controllers.

## The problem

A new version should be held by every agent within 5 s. It took 25 to 27 s while the job stepped
without pause, at a load average of 400 to 600.

## Where the time went

I expected the work on slices. Timestamps in the agents said otherwise: the last of them knew of the
version within 3 s, and spent 6 ms decoding its slice. The rest was waiting for a controller. With the
agents idle, the same fetch took 2.9 s.

The controllers' logs showed eight changes of leader in a minute. A heartbeat cost the leader 0.25 ms, or
8% of a core for 1,000 agents, and among 600 runnable processes it got about 5%. So it fell behind, and
its peers took it for frozen. When it recovered it took the lead back, since its etcd still led. Each
change dropped the solves under way, and sent every agent to a controller that had cut nothing.

## Options

| Option | Result |
|---|---|
| A ready leader is never replaced | Chosen. A stall costs one term and not two. |
| A session for each of the testbed's controllers | Chosen. Linux then shares the cores among controllers and agents as groups. It changes the stand-in and not the product: real controllers have their own machines. It has no effect under a control group that limits processors. |
| uvloop in controllers | Chosen: a heartbeat fell from 0.25 to 0.19 ms. |
| Two sorts fewer in the cutter, and a count in place of the root's scan of its members | Chosen. A version is cut in about 1 s. |
| Spread slices over the controllers | Not built. One serves all 1,000 in 0.3 to 0.45 s, and each other would first have to cut them. |
| Hand a fetched slice to the agent's loop one turn sooner, through an eventfd | Tried on half of 256 agents on 4 cores: a mean of 168 ms against 165. Dropped. |

The first four were measured together, so their shares of the gain are not known; by the arithmetic above
the session has the largest. They gave 0.8 to 5.6 s over 17 versions, with no change of leader.

## Versions that should not have been made

The slowest of those were rolled out during steps of 4 s, where earlier steps had taken under 2. A second
look had replaced a schedule of 5,475 connections by one of 999,000, for a planned gain of 6%. Once, the
first step on it failed while they were all being opened. Planned times know nothing of connections, so a
second look that more than doubles them, to over 512 a host, must now gain 20%.

That second look also took twice as long as a first answer, and the queue took its time as the estimate for
the next request. So each reshape got a fallback that was replaced before it ran. Only solves of the same
kind count now.

| Steps | Published to held by all, for each version |
|---|---|
| Back to back, 1.5 s each | 2.35, 1.35, 1.79 and 2.32 s |
| With 3 s between them | 1.44 s |

Planning comes before that: 5 to 9 s from the request.
