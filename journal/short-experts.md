# A dispatch of a few rows

## The problem

A dispatch and combine of 4 KiB took 4.7 ms on four hosts, where an all-to-all took 0.5. They were three steps, of which two were laid out as trees of tokens, in Python on every agent.
Once a repeated plain step ran in C, those two were nearly all of the agents' time.

## Options

| Option | Verdict |
|---|---|
| Steps of tokens in C | Not built. It would be a second copy of the layout's driver, for rows that gain nothing by a tree |
| All-to-alls with counts | Only where the routing was too long to gather. Each new set of counts is compiled anew |
| **An all-gather of all rows, and an even all-to-all with a place for every token** | Chosen, up to 64 KiB a rank. The shapes repeat |
| The rows in the routing's own all-gather | Not built, and the next thing to try. It saves one step of three. But whether that step counts would be known only from its result |

A label named its handle by a step's number, so no two calls were alike. It now says how many dispatches ago the handle was made, which is as exact, and repeats with a program's loop.

A short combine adds in rank order, whatever the schedule. The rule depends only on the numbers of ranks and tokens and on the row's size, so `reference_combine` can follow it.

A kept program cannot hold one call's closure. So a short call makes its result when it is asked for, and not while the hosts commit.

## What remains

About half of the time is now the rank's own Python: some sixty small calls of numpy, with cold caches. Two functions in C could replace most of them.

A large dispatch keeps its records in shared memory now, which saves two copies and their new pages. Its first row still waits mostly for new pages, whenever a rank's share of the rows outgrows its buffer.
Larger buffers would avoid that, but a failure must copy a buffer's whole length.

## Results

| Case | Before | Now | Target |
|---|---|---|---|
| 4 KiB on four hosts | 4.7 ms, on ten cores | 2.1 to 2.8 ms on four busy cores, and 4.0 in one run | 1 ms, missed |
| `first_token two-racks --steps 6`, on 32 idle cores | 40 ms (worst 184), on another machine | 46 ms (worst 139) | 10 ms, missed |

The first row took 71 ms in a run in which a spare buffer served only lengths within 8 times of its own, not 16, and the records were still copied. Each figure is from one run.
