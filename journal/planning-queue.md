# The planning queue

All timings are from one shared 32-core machine that was doing other work.

## The problem

A group's step fails after 30 s without a schedule. A burst of 100 different 256-host requests has 20 s
on 8 cores. A link report should reach the root in 2 s. No accepted request may be lost with a worker or
a controller. And what a request should be planned for keeps changing while it waits, because every new
job changes the others' shares.

## A queue of requests, or a list of differences

The first idea was a durable queue of problems, named by their hashes. It was dropped on paper: in a
burst on shared links, request k changes the shares of the k - 1 before it, so 100 submits put about
5,000 problems in the queue, and all but the last 100 are stale when they come up.

So no request is queued. The store holds what jobs and groups want, and what has been published. The
leader works out the difference after each change, and sets a solve up at the moment that a worker is
free. A new leader does the same from the same records, so recovery needs no code of its own.

One leader changes its records in memory and holds every answer until the batch is durable, behind a
fencing key. Compare-and-swap on each record, from any controller, was not built: a share depends on
every job, so nearly every write would conflict. With four clients submitting while the leader was frozen
or killed four times, 218 of 218 answers were there afterwards, and the longest wait was 2.1 s.

## Workers

| Option | A new worker is ready after |
|---|---|
| Start a process for each, keeping one spare (3ed994e) | 1.8 s with a warm cache; about 6 s on a busy machine |
| Load the planner once, and fork (chosen) | 0.13 s, including a two-host solve (median of 340; worst 0.38 s) |

Forking also made it cheap to end a solve, so work that nobody waits for is now cancelled when it is in
the way. The price is that the planner may leave no thread running after its warm-up; the nursery checks.

Patience was at first counted from the request, so a controller that was still loading the planner gave
a 16-host job a fallback for no gain. It now runs only while the pool is warm.

A solve had three tries, and one death of the nursery could use them all: its idle workers and its socket
each looked alive for a moment longer. On a starved core that happened in 9 of 142 kills, and gave a
needless fallback. A worker now says when it takes a task up, and only later deaths count: 0 of 67.

## A request that got no plan

This was seen once and left no log, so its cause is not known. Reading for it found four ways to wait
too long, and each is closed and has a test:

- The wait for a fork had no limit, and a worker that outlived its nursery kept that request queued.
- A root's report could arrive after its next one, and withdraw the keys that the group was waiting for.
- Repairs could fill every lane, and keep out the fallback that one of them needed.
- Leaders that changed faster than a solve finished started it again each time.

A fifth is by design: while the planner is being compiled nothing is answered, and on a starved core that
took over 100 s. Health says so, and the log now says when it ends.

[Later searches](bugs/request-got-no-plan.md) found four more.

## Fallbacks

The waits and the order of the queue have since changed: see [replanning](replanning.md).

Waiting 8 s and then falling back would leave a burst only 12 s for its fallbacks. The queue instead
estimates the backlog, and falls back at once if that passes 8 s. 100 all-to-all requests on 8 cores were
answered in 7.9 s, 93 of them with fallbacks at a ratio of 1.14. At 1,008 hosts a fallback itself takes
about 5 s, so there it starts beside the real solve.

## Repairs

I expected warm prices to decide a repair's time. At small sizes it was the list scheduler that runs after
the grid planner:

| Worn cluster, one slow uplink | Every method | Grid planner alone | Every method, 0.2 s deadline |
|---|---|---|---|
| all-to-all, 32 hosts | 1.00 s, ratio 1.015 | 0.07 s, 1.015 | 0.24 s, 1.015 |
| all-to-all, 256 hosts | 1.24 s, 1.006 | 0.55 s, 1.006 | 0.35 s, 1.063 |
| all-gather, 64 hosts | 1.47 s, 1.039 | 0.07 s, 1.077 | 0.25 s, 1.077 |
| all-gather, 256 hosts | 6.24 s, 1.087 | 0.89 s, 1.087 | 0.25 s, 1.087 |

A deadline spoils the large all-to-all, so a repair runs the grid planner alone, unhurried. If its ratio is
over 1.02, every method gets a second look in the background, and the job switches only for a gain of 1%.

## Slices

The slices of a 1,008-host all-to-all are 227 MB. Fetching them all took 3.1 to 5.3 s, even for a version
that had been served before. Compressed they are 51 MB, and a version that is already cut is served in
1.0 s. Cutting in four workers brought a new version from 2.6-4.4 s to 2.6-3.1 s (once 4.7 s), which is
less than I hoped: each worker repeats 0.8 s of shared work.

## The limits

| Limit | Value |
|---|---|
| Wait before a fallback | A running group: 1 s, or 4 s at 300 hosts. A submit: 3 s for a worker, 8 s for its solve |
| A solve | `--solve-limit` 120 s, doubled at up to three retries; `--solve-memory` 8 GiB; `--workers` at once |
| Submitted jobs; unanswered ones | 1,024; 512 |
| Running groups; forming ones | 16,384; 8,192. A launch may take no more than it leaves free |
| Groups that can still `reform()` | The running ones, and about the last 4,096 |
| Unused versions kept | 2,048 or 8 GiB that answered a request, and 256 or 1 GiB of the rest |
