# A dispatch's first row

## The problem

In `first_token two-racks`, a dispatch's first row left after 80 ms, and a combine's after 9. The target is a median of 15 ms and a worst of 60. **It is not met.**

The first guess was that the routing's bytes were paced too slowly. They were not: their timetable was under 0.1 ms. Traces of every function showed other work in their way.
Unshaped links seem slower than they are declared, so in this benchmark some are always believed slow, and most dispatches follow a replan. A job on failing links is in the same state.

Times in this table are an agent's processor time on 8 hosts. The tracer adds to them.

| In the way | Before, ms | Change | After, ms |
|---|---|---|---|
| Starting the two routing steps on a new version | 7 and 6 | A group that moves tokens adapts, verifies and routes a version when its slice comes (44f33fc0) | 1.5 and 2.5 |
| Voting, with a search for a way to each witness | 4 | Only the ways that cross a bad link are replaced (44f33fc0) | 0.6 |
| The coordinator's round, set off by a sample at the start of each routing step | 15 each | A call's leading step takes no sample (e831c76d) | The same, but only once a step has lasted 10 ms |

A rank also lists its records while the counts travel (fce69f75), which takes 0.7 to 2.7 ms off its path. Other groups do not prepare their versions early, since a host may have hundreds of idle ones.

## Fresh memory

A rank's number of rows is new at every call, and fresh huge pages are made before the step starts. Making them on another thread lets the rows leave,
but the agent may then get there first and take small faults. These are medians of a whole dispatch of about 60 MB a rank, on two unshaped hosts and three cores:

| Buffer | Pages made first, ms | On another thread | Chosen |
|---|---|---|---|
| Wholly new | 65 | 91 (eea8dd3d) | First. A program that keeps its results needs a new buffer at every call |
| Grown by a half | 56 | 54 | On another thread (27be5d47) |

## Results

Median (worst) milliseconds from the call, in one run each on 32 idle cores:

| Code | Counts are known | Rows are handed over | First row |
|---|---|---|---|
| All pages on another thread, and none of the first table's changes | 21.5 (26) | 43 (55) | 52 (67) |
| Those changes, and all pages made first (d12ae859) | 14.2 (21) | 67 (197) | 73 (205) |

The second row is why growth went back to another thread. The present code has both gains, and has not been run on 32 cores.

## Not built

| Option | Why not |
|---|---|
| Counts and records in one all-to-all, padded to what recent calls needed | Experts' popularity changes with the layer, so we estimate blocks of 2.5 times the size. That adds about 1.7% to the bytes across the spine, to save one short step |
| Gathering all routing at any size | With 64 ranks each would get and scan 4 MB |
| Sending own rows before the routing is known | A receiver with no table cannot place or acknowledge them, so the sender would stop after one window |
| Routing in the frames | It is [a second kind of run](experts.md#how-the-hosts-learn-the-routing) in the pump and the loop. The agent's own part is 7 ms, so it is probably the only way to 15 |
