# A call marks only what it owns, before the program gets it back

## The problem

A failed call sets every bit of its outputs, so that nobody takes partial data for a result. Five pieces of code did that, each with its own list of what to spare. Marks [reached later calls as data](bugs/late-mark-is-sent-as-data.md), [replaced good results](bugs/refused-call-marks-anothers-result.md), and [failed healthy calls](bugs/buckets-of-one-shared-buffer-fail.md).

## How little would do

Only a collective that an agent has begun, straight on the program's memory, can leave partial data. Its group marks it before any error can be seen, and that mark was never the wrong one. Receives, packed calls and refused calls write all or nothing.

| Option | Why not, or what it costs |
|---|---|
| Mark only those begun collectives | The least code. But a group often breaks while it is idle, so the next call is refused, and its `out` would keep the last step's result. The manual promises a mark, and `bench` checks it |
| Let a freed call skip its mark | An agent or a copying thread may still be writing, and a packed call may still deliver a result. The late mark is only one of the late writes |
| Watch every call, so that it ends promptly | Other threads still end them a moment after the first error. A tester showed that in 18 of 18 receives |
| **Show no error until the calls that fail with it have ended, and free only calls that have ended** | Chosen. It covers every kind of write, and needs no state for a call that is freed but still running |

`client/buffers/marks.py` has the four rules and the only code that marks. Gone are the flag for freed calls and the branches on it, PyTorch's `mark_failed`, and a receive's list of inputs to spare.

A refused call used to overwrite all of its output, and then write back the other calls' inputs that overlapped it. That could write to memory that had been freed since. It now leaves such an output alone.

## A wrong guess

I expected a list of the calls in use at a call's start to end the marks on other calls' results. It did not, since a rank whose first call has just ended begins the second. Refusing every call on a result that has not been waited for would have been simpler than putting the result back. But it would stop programs that run today, and [was rejected before](buffer-owners.md#owners).

## What it costs

Medians in microseconds, of an all-gather of four numbers between two hosts, on four cores of a busy machine. The two versions ran alternately, three times each. The new one also has this release's other changes.

| Call | 0.7.0 | Now |
|---|---|---|
| PyTorch, blocking | 174, 129, 131 | 157, 193, 176 |
| PyTorch, `async_op=True` | 310, 294, 369 | 364, 285, 380 |
| 16 of those in flight | 5,221, 5,027, 5,661 | 5,596, 5,292, 6,627 |
| Plain, blocking | 111, 160, 163 | 174, 131, 189 |
| Plain, `group.start` | 174, 189, 191 | 222, 196, 219 |

The runs differ by as much as the versions do, but the new ones are slower in most pairs, by about a tenth. A blocking PyTorch call now holds its tensors, which by itself takes 9 microseconds for two tensors. `Tensor.numpy` takes about 0.5 microseconds more.
