# Hiding the exchange of tokens behind computing

In a torchtitan step on uneven links, ranks waited for 61% of the time. `dispatch` blocked, so two micro-batches hid only 9% of the exchange.
Trainers could not reach it either, since they call DeepEP.

## A dispatch in flight

A dispatch is two or three steps, and each one's buffers depend on the step before it. Calls that the program starts meanwhile must come after all of them on every rank.

| Option | Verdict |
|---|---|
| Run the blocking call on a thread, and let later starts wait for its last step | Not built. A start would wait for the slowest rank, and a program that sends a message in between would deadlock |
| The same, with a backlog of later calls | Not built. A call would get its step's number late, and whether an interrupted call counts rests on that number |
| Route in a second group, so that the rows are one step | Not built. Ranks whose calls differ would wait in different groups, and time out in place of an error |
| Always three steps, of which two keep their places until they can be made | The first design. Failures, restarts and reforms needed no change, but a small call took one more step than a blocking one |
| **The same, but a place that is not needed is skipped, and later calls move up (cbb77248)** | Chosen |

Moving calls up was at first ruled out, since whether an interrupted call counts rests on its step. But a call can keep the *number* that it got at its start.
Every earlier call has returned when a place is skipped, so one count of skipped places turns any number that still matters into its step.
That change gave a wrong answer, which a reviewing model found (f32b117a): `run` compared its commit's number with the step that a reform had settled, and left out a step that counted.
The field had kept the name `step` when its meaning changed.

The size of a routing block depends on the dispatch before it. So the first step also only keeps its place while that dispatch has yet to be routed.
A rank that blocks and one that does not then take the very same steps.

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

A group's calls run in order, so a `previous_event` of the same group is not waited for. At first that gave a wrong answer, which a reviewing model found:
a combine laid out expanded weights on the caller's thread, while the dispatch before it had yet to write them. Counting ids had the same hole. Both now wait for
whichever call writes the tensor, with or without an event.

Megatron-core always passes `deterministic=True`. In DeepEP that fixes the order of the received rows, so here it does not ask for
[ordered sums](same-bits.md), which would make a large combine take up to three times as long.

## Results

`python -m benchmarks.overlap`, on two racks of two one-rank hosts at slowdown 200, with five such testbeds at once on 32 cores. The table gives the share of the exchange that two micro-batches
hid, in each of three runs. The first run's machine was short of processor time. The last combine has nothing to hide behind, so 94% is the most. The target was 85%.

| Interface | 1,024 tokens of 2 KiB | 128 tokens |
|---|---|---|
| `group.start` | 93, 89, 91 | 68, 72, 77 |
| PyTorch, forward and backward | 90, 91, 92 | 91, 78, 70 |
| The same, multiplying matrices in place of sleeping | 92, 85, 88 | |
| DeepEP's, with `defer_epilogue` | 90, 86, 88 | 77, 81, 74 |
| DeepEP's, with counts first | 84, 81, 83 | 51, 62, 54 |

Those calls all took three steps. These are the shares at 128 tokens on three cores of a busy machine, in one run before the skip and two or three after it:

| Interface | Three steps | Two |
|---|---|---|
| `group.start` | 71 | 90, 88 |
| PyTorch, forward and backward | 67 | 71, 74, 77 |
| DeepEP's, with `defer_epilogue` | 66 | 85, 85 |
| DeepEP's, with counts first | 61 | 67, 63, 67 |

Two still miss the target. In PyTorch only one call in four has any routing. Starting a call is work on the caller's own thread, which nothing hides: under a profiler it took
3 ms, spread over hundreds of functions, beside an exchange of 18. The exchange of counts blocks, and would do so even as part of the routing step.

On four unshaped hosts in those runs, a blocking dispatch of 2,048 tokens took 17 to 18 ms where 0.4.0 took 14, and its combine 16 to 17 against 13 to 14, leaving out the first run. With 4 tokens the dispatch took
2.8 and 3.8 ms against 2.5. The commits differ in much else. Taking turns [call by call](cold-calls.md#measuring) on two hosts, e831c76d took 9.9 ms against 9.6 for 0.4.0, and 4.7 against 4.5 with 4 tokens. Four hosts have not been timed that way.

The trainers ran on hosts `r[2-3]s[0-1]` of `examples/small`, one rank each, at slowdown 1000, with all processes on two cores. The second rack is older,
and one of its uplinks is degraded. Times are median steps of one run, in seconds.

| Example | DeepEP's interface | All-to-alls on Gloo | Largest relative difference in loss |
|---|---|---|---|
| `megatron_moe.py --width 256 --layers 1 --batch 1024` | 1.93 | 13.9 (7.2 times) | 9e-8 |
| `megatron_moe.py --width 128 --layers 2 --batch 64` | 0.59 | 1.25 (2.1 times) | 2e-7 |
| `titan_moe.py --length 256`, in bfloat16 | 4.9 | 55 (11 times) | 8e-5 |

The small case is bound by latency and by the two cores. At 77fa99d8, on three cores, it took 0.55 s in each of three runs, and Gloo took 1.5, 3.0 and 3.0.
Most of torchtitan's gain is the backend's and not `dispatch`'s: its own all-to-alls
took about 7 s on Timeweave, in a run that shared the cores with tests.

torchtitan 0.4 and 0.5 import a function of pipelines that PyTorch 2.13 and 2.14.1 lack, so 0.3 is the newest that trains. The subclass of
`TokenDispatcher` for 0.5 could never run in its trainer, and is deleted.

## What is left at 128 tokens

On four cores of a busy machine, the shares were 90% for `group.start`, 86% deferred, 78% for PyTorch, and 66% with the counts first. The last two still miss.

- **Counts first.** The caller blocks for 11 ms, and a barrier takes 8 on these links. Eight barriers and the last combine leave at most 78%, so no step that commits can reach the target.
  Reading the counts before their commit would block for one flight, but the rows would still queue behind that commit. The counts would have to travel with the routing as well.
- **PyTorch.** Each start costs the caller 1 to 2 ms. Handing the start to the backend's thread made all three interfaces worse, at 75, 61 and 81%: starting that thread blocks the caller too.
