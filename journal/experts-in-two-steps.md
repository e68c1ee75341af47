# Experts' calls: fewer steps, and less Python

## The problem

A dispatch and combine of 4 KiB took eight times as long as one plain all-to-all, though they are three steps. A large dispatch's first row left after 46 ms.
DeepEP's interface hid 66% of its exchange behind computing, and a `Job`'s combine took 3.2 times as long as a plain one.

Unless they say otherwise, figures are from three cores of a busy machine.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Ids, sides, wanted rows and ordered sums in C, and each shape's labels cached | A rank's processor time for a short pair, beyond that of three plain steps | 810 us | 300 to 530 |
| DeepEP's counts in the routing's all-gather, read as soon as that is held | `overlap 128`, counts first | 66% hidden, on four cores | 75, 75 |
| Routings of up to 4 MiB are gathered, with one byte for a choice | `experts two-racks --simulated --racks 4 --servers 8`, median of five steps | 1.085 of the bound | 1.076 |
| A `Job`'s combine by teams | `reproducible_sums --job --ranks 4 1MiB`, one run | 3.2 times a plain one | 1.7 |

## The targets

| Target | Result |
|---|---|
| 4 KiB in 1 ms | Missed. `short_experts` gave 2.9, 3.3 and 3.0 ms, beside plain all-to-alls of 0.57, 0.73 and 0.68. That is 4.5 to 5.2 all-to-alls. One run of the old code, in a like script, took 7.9 |
| The first row in 10 ms | Almost surely missed, and not measured on idle cores. With `first_token`'s 23 processes on three cores and shorter rows, ranks handed over after 105 to 165 ms, against 137 to 191 with three steps. The agent's own part was 7 ms on idle cores, and has not changed |
| 85% hidden | Missed: 80 and 84% through PyTorch, and 75% with the counts first. Deferred, 85% |

Old and new code were not timed in turn, so each gain is only roughly known.

## Arrays as arguments

Asking numpy for an array's address takes longer than a short call's whole work. So these functions take the arrays themselves, through `PyObject_GetBuffer`.
That is in Python's stable ABI, so the library still needs no header. It also gives strides, which saves copies of inputs that are not contiguous.

## One routing step for 64 ranks

[Gathering all routing](first-row.md#not-built) was once ruled out, because each of 64 ranks would scan 4 MB. With a byte for each choice it is 2 MB, and `memchr` finds a rank's tokens there in 0.8 ms.
A host's first rank lists its records in 1 ms more. The step that this replaces had new counts each time, so every agent compiled it, and waited for a go-ahead.

It has a price. A block stays as large as the last 16 calls needed, so a small dispatch soon after a large one gathers up to 4 MiB too.

## Counts first

The counts add a number for each rank and each expert to every block, so only a dispatch that needs them has them. The caller blocks for one flight, and not for a commit.
If the step then fails, the event raises. The outputs are made once their size is known, and are added to the open call, so that later calls on them still wait.
With 128 tokens that flight, the start's own 1.5 ms and the last combine leave about 78%.

## A combine by teams

The ranks that shared a host when a `Job` began add their terms first. While the teams are the hosts, in the same order, that is just what the agents do on the direct rule.
So such a step ignores its schedule's domains, and uses only its paths. After a move that changes that, the terms go back one by one, and the token's rank makes the same bits.

## Not built

| Option | Why not |
|---|---|
| A short dispatch's rows in the routing's all-gather | It would save one step of three, and is the only way left to 1 ms on four cores. Whether that step is the call's last is known only from its result. The ledger would have to end both kept places as it is held, and undo that after a restart |
| The same, where the program states its most tokens | It needs no change to the ledger, but it helps only programs that pass a new argument |
| Teams by rack, which would make a `Job`'s combine as fast as a plain one | The relays would be fixed for a whole launch, even through a host that is drained or must not relay |
| Relays chosen for each step's counts | Every host must choose alike, and `reference_combine` must follow. The gathered blocks already have every host's load, so the hash could be weighted by it |
| Handing over the rows while the routing commits | It saves one commit, with the same change to the ledger as the first row |
| Routing in the frames | It is still [a second kind of run](experts.md#how-the-hosts-learn-the-routing) in the pump |
| A cheaper start under PyTorch | It is 550 calls of Python with cold caches, or 1.3 ms, and the profile is flat. That is 7% of the exchange at 128 tokens |
