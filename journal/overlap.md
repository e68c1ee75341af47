# Hiding the exchange of tokens behind computing

In a torchtitan step on uneven links, ranks waited for 61% of the time. `dispatch` blocked, so two micro-batches hid only 9% of the exchange.
Trainers could not reach it either, since they call DeepEP.

## A dispatch in flight

A dispatch is two or three steps, and each one's buffers depend on the step before it. Calls that the program starts meanwhile must come after all of them on every rank.

| Option | Verdict |
|---|---|
| Run the blocking call on a thread, and let later starts wait for its last step | Not built. A start would wait for the slowest rank, and a program that sends a message in between would deadlock |
| The same, with a backlog of later calls | Not built. A call would get its step's number late, and whether an interrupted call counts rests on that number |
| Renumber later calls once the routing shows whether a third step is needed | Not built, for the same reason |
| Route in a second group, so that the rows are one step | Not built. Ranks whose calls differ would wait in different groups, and time out in place of an error |
| **Always three steps, of which two keep their places until they can be made** | Chosen. The channel gained one method, and failures, restarts and reforms needed no change |

One rank may block in a call that another starts. So the first step tells whether any rank's call is in flight, and then all take three steps.
Such a call also leaves the size of later routing blocks alone, since some rank may have made its next block already. A small dispatch
in flight therefore takes one more step than a blocking one. Carrying the routing with the rows would remove both.

The steps are a generator, so the blocking call runs the same code. A failed call's generator first lived until a garbage collection. It kept
the call's buffers, and Ctrl-C during that collection was swallowed. A test's warning showed it, and it is now closed at once.

## The backward pass

| Option | Verdict |
|---|---|
| Return tensors that wait when they are first used, as functional collectives do | Not built. The number of rows is not known yet, and the backward pass would still block |
| **One node of autograd where the call starts, and one where it is waited for** | Chosen. Going backward the second starts the gradient's call and the first waits, so the same work overlaps it |

These calls run between compiled graphs. Operators that start and wait would need the compiler to keep the computing between them.

## DeepEP's events

With `async_finish`, DeepEP returns tensors of their final shape and each expert's count, and fills the tensors later. Our ids travel with the rows, so
the counts are not known that early. A list that waits when it is read would not do, since `torch.tensor` reads a list's memory directly. So that form
first exchanges counts, in one small all-to-all. With `defer_epilogue` it needs none.

Megatron-core always passes `deterministic=True`. In DeepEP that fixes the order of the received rows, so here it does not ask for
[ordered sums](same-bits.md), which would make a large combine take up to three times as long.

## Results

The trainers ran on hosts `r[2-3]s[0-1]` of `examples/small`, one rank each, at slowdown 1000, with all processes on two cores. The second rack is older,
and one of its uplinks is degraded. Times are median steps of one run, in seconds.

| Example | DeepEP's interface | All-to-alls on Gloo | Largest relative difference in loss |
|---|---|---|---|
| `megatron_moe.py --width 256 --layers 1 --batch 1024` | 1.93 | 13.9 (7.2 times) | 9e-8 |
| `megatron_moe.py --width 128 --layers 2 --batch 64` | 0.59 | 1.25 (2.1 times) | 2e-7 |
| `titan_moe.py --length 256`, in bfloat16 | 4.9 | 55 (11 times) | 8e-5 |

The small case is bound by latency and by the two cores. Most of torchtitan's gain is the backend's and not `dispatch`'s: its own all-to-alls
took about 7 s on Timeweave, in a run that shared the cores with tests.

torchtitan 0.4 and 0.5 import a function of pipelines that PyTorch 2.13 and 2.14.1 lack, so 0.3 is the newest that trains. The subclass of
`TokenDispatcher` for 0.5 could never run in its trainer, and is deleted.
