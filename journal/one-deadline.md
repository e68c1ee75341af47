# One deadline for every call

**Problem.** Only a call that was planned for under 1.5 s had [one timer](one-timer.md). For a longer one, the root forecast whether a slowed step would keep to
20 times its planned time, and failed it within 30 s if not. Five forecasts had grown, each for one bug. The guarantees stated 73 times in seconds, and about twenty known
issues were exceptions to them. With the defaults, a call of 3 s behind a slow port stayed open for 40 s on real processes, and for 132 s in a simulation.

**Decision.** Once every rank has made a call, it ends within `timeout_s`, and within 30 s of a host or rank stopping. The rank's process keeps two dates that move only on
proof, as `protocol/agree/deadline/clocks.py` explains. Nothing forecasts. A reviewer, a model, proposed the rule and built a prototype.

## Options

Thirty simulated stories each have a step planned for 3 s, a slow port, and up to two pauses, restarts or losses.

| Option | Finish | Fail | Open for over 30 s | Longest |
|---|---|---|---|---|
| The forecasts | 16 | 14 | 11 | 131.7 s |
| The prototype | 7 | 23 | 0 | 29.7 s |
| This design, at the default | 7 | 23 | 0 | 29.2 s |
| Cutting a long call into steps with 30 s each | Not built. It adds barriers and partial commits, and a call could still crawl on for minutes | | | |

The price is the calls that used to finish after more than 30 s. They now need `timeout_s`. Stories of that kind in the tests pass one, and are also told at the default.

## What failed

| Try | What went wrong | Instead |
|---|---|---|
| Proof of life was dated by the member's question | Behind queues of 11 s each way, a healthy step of 80 s failed: the question's wait was counted on top of the answer's | The heartbeats already bound the offset between two clocks, so an answer is dated by that |
| The root's proof covered every host | On a way with a round trip of 10.7 s, the far host's proof of its own life came too late | A host is told only of the others |
| Any silence of 4 s at the deadline was blamed | With 40 jobs on one flooded trunk, healthy hosts were called silent | Only a silence in which nothing at all arrives, and 13 s of it behind a known queue |
| A member's verdict that the root is silent was passed on | One host's crawling downlink got the root blamed on every rank | A root that hears the others blames that member |
| Data that does not get through only worded the error | On links of 3 KB/s no probe can prove a cut, and heartbeats failed first, which blamed the root. At the default, the verdict reached slow hosts after their own deadline | It counts as a cut where probes have no room, and ends a call that is within 4 s of its deadline |
| The root gave up at 28.25 s, however long its queues | Members behind them gave up first, and named nobody | It gives up sooner by the queue's length, up to 2 s |
| A resumption that had lasted 22 s showed that a rank was late | Overlapping restarts last as long | The controllers call no rank late that only waits for its agent |
| A call was refused by its schedule's planned time | Not run, but a schedule that allowed for a slow link would refuse every call, so that nothing could find the link healed | The time is scaled to the topology's rates |

A wrong guess was that the lost forecasts would leave most long stories failing even with an ample timeout. Nearly all finish, and several that were known issues now do too.
Three do not: 40 jobs that flood one trunk, a port at 5% with a queue of 256 KiB, and one at 7% with 16 KiB. The last two passed once, so each that was closed was then run on six courses.

Datagrams changed in size, which changes the course of every simulated run. One story then met an older race: a relay passed on a refusal as newer than it was, so an agent
that had just come back was called dead. That is mended. For one size, `test_a_host_that_stalls_has_no_link_shunned` had one link taken for slow. It passes at the present size, and its cause was not found.
On its present course, `test_another_job_keeps_its_half` takes 2.201 times as long as alone, against a limit of 2.2, and is marked as open. Three seeds give 1.83 to 2.20, and gave 1.95 to 2.05 before.

## What is left

- A port at 1.5% with a short queue can lose every probe, and then counts as cut after 24 s, whatever the timeout.
- Marking outputs that take over 22 s delays the error of a loss. With no such cap, the healthy lag of a proof would fail every large call.
- If a host's data links are cut while its agent restarts, a rank whose own agent then stalls counts from the resumption.
