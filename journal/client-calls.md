# The client's side of a call

## The problem

A small step between two hosts should cost about 150 us in all, and the client alone took more than that: argument
checks, scratch memory and a message built afresh, then a hand-over from the group's thread through a `Future`.
An earlier note had judged the hand-over not worth saving, beside a step of 3 ms.

## What was built

- A call is compiled into a program: encoded messages, scratch memory and copies. The key is shapes, strides, dtype and
  the place of shared arrays, and not `id()`, since PyTorch makes a new view for every call. A program holds no array.
- A message has no step number, so a repeated call is the same bytes. The agent looks those bytes up, and hands the
  protocol the same objects. Numbered slots would have needed a protocol to free them.
- A program is kept only when its key comes a second time. Counts that change at every step would otherwise walk
  through 64 MiB of cold scratch memory.
- A waiting caller reads the socket itself. The old objection was Ctrl-C between reading `Held` and recording it.
  `deque.extend(map(recv, ...))` does both in one call into C, and every handler can be run twice. A test
  interrupts it line by line.
- It spins for up to 1 ms, yielding. `/proc/loadavg` cannot say whether *this* process's cores are free, so the spin
  measures that itself: a yield that takes 100 us means a lost core, and it then rests for 64 to 16,384 waits.

## Numbers

`python -m benchmarks.client_cost`, 4 KiB, against a stand-in that answers at once. Microseconds, median (p99). The
16 cores had a load of about 60, so only the comparison means much.

| Form | 9c54b75 | Now |
|---|---|---|
| `group.empty` | 207 (1,024) | 50 (121) |
| Plain arrays | 174 (691) | 44 (102) |
| Started, then awaited | 166 (1,234) | 64 (259) |
| With a callback, so through the group's thread | 197 (5,146) | 134 (281) |
| New counts, so compiled afresh | 200 (1,460) | 152 (420) |
| All-reduce of a scalar, now one step | 241 (2,831) | 53 (109) |

Two later runs, at a load of 95, gave 250 to 440 before and 53 to 85 now for the first two rows. By itself, then, replay
saves about 100 us and reading on the caller's thread 20 to 90. The spin saved 2 to 17 us in three pairs of runs, on cores
so crowded that it mostly rested; it has not been measured on free ones. With the answers already waiting, starting a
call takes 14 us and ending it 21.

## Not built

- **A status page in shared memory** in place of `Held`, `Decided` and `Committed`. A message costs 3.8 us to send and
  receive, so it would save about 10 us. But "hang up, then read what is left" needs a store and a load in order on both
  sides, which Python cannot promise on every processor.
- **A doorbell that only `Committed` rings.** A sleeping client wakes 2.6 times a step, and would wake once. It costs a
  second descriptor for each group, and gains nothing while the spin works.
- **Overlapping the copies of a large plain array with its step.** That needs the step cut into several, on every rank
  alike, or a watermark in the pump. The copies run on eight threads, and the block that a rank keeps skips the agent.
- **One memory file for all scratch memory,** to save descriptors. Freeing a range means punching a hole, and an agent
  that still resends from it would send zeros with a good checksum. A scratch file is closed once it is shared instead,
  and copied to a new one if a new agent needs it.

## Frozen or busy

The first test of life was a ping that the group's thread answered, with `/proc` for a process that holds Python's lock
(commit 16af38a). An agent in another pid namespace sees no `/proc` entry, and would call such a rank frozen. Now one
thread sits in a loop in C, which drains the agent's bytes with no lock at all.

## Small sums, and messages

An `all_reduce` is a reduce-scatter and an all-gather. Up to 16 KiB in all (2 MiB for two ranks), it is one all-gather and a sum in rank order.

- A message counts at both ends or at neither. If one end returns, the other returns too, or raises `OutcomeUnknown` and
  learns from `reform()` that it counts.
- A send can return before its receive is made, if the other process is waiting for another tag or source. If the group then
  fails, `reform()` gives that process the message, in `unreceived`.
- Messages and collectives never wait for each other, and two ranks can go on after a third has closed the group.
- A receive from any rank fails if some rank dies, or within 25 s if one exits without closing the group.
- A process that holds several ranks cannot send or receive.
