# The PyTorch backend

The aim is that whatever works on Gloo works here. PyTorch's `distributed_test` measures it: the first backend passed
103 tests where Gloo passed 121. This one passes all 125 that Gloo passes under `tests/torch_backend/pytorch_suite.py`.
Times below are from a busy machine, so they are processor times, or are set by shaped links.

## Where to attach

My first guess was that the gaps came from subclassing `ProcessGroup`, and that a registered `Backend` would close
them. In PyTorch 2.13 only C++ can implement one.

| Option | What I found |
|---|---|
| A C++ `Backend` that calls Python | Not built. It must be compiled against each installed PyTorch, on every machine. `monitored_barrier` and `_set_pg_timeout` would still refuse it, since they test for Gloo. |
| Python kernels for the `c10d::` ops, in front of PyTorch's own | They also catch Gloo's calls. In a ten-line trial the first Gloo all-reduce through one never returned. |
| `FakeProcessGroup` as the backend object of a subclass | Its `send` and `recv` succeed without doing anything, even when it is told to raise. |
| **A subclass that declares the CPU and has no backend object** | Anything that bypasses it raises. Over a group that does nothing, a call costs 17 to 38 us of processor, by the machine's load, with `torch.distributed`'s own wrapper. |

Most gaps had small causes of their own:

- `async_save` wanted the CPU among `_device_types`.
- `torch.compile` traced into the backend when C++ called it. Its methods are now marked as frames to skip.
- `Tensor.numpy()` makes a storage unresizable for good, which broke the first FSDP. No test of PyTorch's caught that.
- Three functions are wrapped at import, and one functional op has a Python kernel.

What remains: `torch.ops.c10d`, dispatch modes and fake tensors do not reach the backend.

## Making groups

torchrun keeps one store through all its attempts, so a counter of arrivals was already full at the second. Now each
rank trusts only an answer to its own random token. Only the default group meets that way. The others were separate
launches too (13 to 26 ms each, beside Gloo's 2 to 6), and are now subgroups (5 ms on a busier machine): a rank that
dies before it makes one is then reported by its agent, where the store would wait for 30 minutes.

PyTorch's timeout used to be cut to 30 s, so that a stuck rank was no hang. That killed jobs at every slow checkpoint.
Agents now tell a late rank from a frozen one, so the timeout is taken as it is.

## Messages

A receive cannot be withdrawn from a step, and tags may be received in any order. So a subgroup for each tag would
leak, and could not serve a receive from any rank; one for each pair would make the two directions wait for each other.
Each direction has its own, and a header says what comes. A header step before every message is slow, so both ends
foresee lengths that repeat. One way between two racks at slowdown 1000, in ms, as the median (worst) of 12 round trips:

| Bytes | Header first (`MAX_FORESEEN_BYTES = -1`) | Foreseen | Gloo | First message |
|---|---|---|---|---|
| 256 | 39 (55) | 37 (43) | 11 (12) | 118 to 184 |
| 64 KiB | 65 (76) | 40 (48) | 27 (28) | |
| 1 MiB | 154 (166) | 127 (135) | 346 (394) | |

Small messages lose to Gloo, because a commit takes three flights and Gloo takes one. A receiver could return as soon
as it holds the bytes. But one that then exits, as short programs do, would leave its sender unable to learn of the
commit, so I left that out.

## Smaller choices

**Futures settle on threads of their own.** DDP's PowerSGD hook waits for a second collective inside the first one's
callback. On the group's thread that could never end.

**A call that cannot start joins a backlog.** Blocking the caller could deadlock a program that is right on Gloo, such
as one that starts a hundred all-reduces and then sends to a rank that has started none.

**Lists are packed.** A step costs a round of agreement whatever its size, so a list or coalesced call is copied into
one buffer for each dtype, instead of taking a step for each tensor.

**One order for the whole process.** Each group ordered its own calls, and the client below ordered those that had reached
it. A call in a backlog, or on a packed copy, was in neither's view, so two groups gave 4 or 6 for 8. Now every open call
is in one table. Blocking the later call would have been shorter, but has the deadlock above.

**Ranks compare a call as PyTorch gave it.** The agents compared only what was left after translation, where a bitwise op is
an all-to-all and a list is padded. A label now goes with every step, which costs no flight.

**Small scratch blocks share slabs.** 256 kept programs of three files each, in 64 groups, used up an agent's 49,152
mappings. Keeping fewer would only move the limit. A launch also may take no more of anything scarce than it leaves, which needs
no number of jobs to be known.

**A failure does cross groups through a shared buffer.** 0.3.0 promised both that no call ends another group, and that a later call on the same tensor fails
with the earlier one, even in another group. It kept the second. The later call could instead run, and send its peers bytes that the failed call never
wrote, or wait for good. Once it fails here it must fail on its peers, who have made it too, and any failed call breaks its group. So guarantee 7 names that exception.
