# A request got no plan, once

It left no log, and [four causes were closed](../planning-queue.md#a-request-that-got-no-plan) earlier. A model searched again, and could not make it happen.

**Read.** The queue, the needs, the pool, the orders, the slices, the agent's errands and the root's versions, for any wake-up, report or order that can be lost.

**Run.** Three controllers, four agents and two launches, for 800 s on three busy cores. Ranks made new subgroups and called until they ran on a plan of their
own, beside two clients that submitted. The faults were 149 kills of all the leader's workers, 9 of its nursery, 9 of the leader and 18 pauses of it, among
459 new topologies, collections, drains and link reports. All 3,473 calls got their plans, within 8.5 s, and all 1,701 submits, within 7.2 s.

**What the reading found.** A worker that is frozen, and not dead. Each idle one held a task for 15 s, and one that froze while it cut slices held every agent for 300 s.
Nothing shows that this was the cause.

**Fix.** A worker that has been stopped, with no processor time, for 10 s while its controller runs is ended, and another takes its task.

**Failed try.** Two seconds of looking stopped. That also ended a worker that was only throttled, which an earlier bug's script showed.

**Cost.** A debugger that holds a worker for longer ends it.

**Test.** The last three in `tests/control/test_pool.py`.

**A third search.** It found no lost wake-up, and [one more way to wait too long](slow-fallback-blocks-others.md), which is closed. For 300 s five roots
reported and polled as agents do, and three clients submitted, on a controller with two workers. Among 1,069 topologies, drains, link reports,
collections, removals and kills of workers, all 9,885 calls got their plans within 5.4 s. All 3,078 submits were answered within 3 s, or told that a later request had overtaken them.

**A fourth search** found that [changing rates could starve a submit](changing-rates-starve-a-submit.md) or [hide a refusal](changing-rates-hide-a-refusal.md). Both are closed, and nothing shows that either was the cause.
It also ran about 200 random stories of groups, submits, drains, link reports and topologies on 16 hosts, with every collective, joint jobs, small buffers, and lines and rings of relays.
After each, every request got a plan or an error.

**No test** of the first report is possible, since its cause is unknown and none of these searches repeated it.
