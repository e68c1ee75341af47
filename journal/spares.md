# Spares and shards

## The problem

`run` went on without a lost host, which a device mesh or a sharded model cannot do. A PyTorch job had to restart from its checkpoint, which took 49 to 55 s with
torchrun's defaults on four hosts. `control/groups/membership/spares.py` and `client/elastic/shards.py` state the rules that replace that.

## Who gives a spare its ranks

| Option | Outcome |
|---|---|
| The spare asks which ranks are missing, and joins as their replacement | Not built. It needs a second reform, and two spares would claim one place |
| The reform seats spares once it knows who is left out | Chosen. It is one step at the end of the decision, and `drain` is the same step |
| A spare takes only the ranks that died | Not built. A group numbers its ranks host by host, so the others would be renumbered, and `dispatch` would deal experts to the wrong ranks |

## The lagging copy

A step is applied after its commit, so no commit can wait for the copy of the state that it leads to. Some window always remains in which only the older copy exists.
So each process keeps its last two states, and all may go back one step. The commit waits for the copy of the state that the step *began* with, which bounds that to one step.

A step that is computed again may give other values under the same number. That is safe because every process drops its later images before the next commit, and a process
that missed a generation holds nothing. The simulation gives each try its own result, and catches the planted bug in which later images are kept.

Shards are compared by section and not by array. A table of 1,000 arrays from 16,384 ranks would be 400 MB on every rank.

## Sending copies while links are idle

The rules in this section were replaced: see [priorities](priorities.md).

Eight hosts in two racks send 8 MiB each in a step, in one or four all-to-alls, and sleep as long as those take. The copy alone takes 0.34 s, which is 80 to 90% of the idle time.
These are single runs on four busy cores. [The earlier figures](earlier-figures.md#a-lost-host) have them beside other losses.

| Design | One call | Four calls |
|---|---|---|
| A subgroup like any other. This row is from a quarter of the bytes on links half as fast, with a copy as long as the traffic | +38% | +23% |
| The coordinator treats it as another job, with a twelfth of the weight. Not committed | +24% | +18% |
| Each sender slows it to the least pace while another step is open | +7% | +11% |
| And it starts with no lead | +3.5% | +7% |

I expected the weight to be enough. With it, the other call took 420 and 550 ms by turns, against 365 ms alone. My guess is that advice comes too late for such short calls. The
sender knows at once when a step opens. Cutting the copy into pieces in the client was not built, since each call cost about 23 ms beyond its bytes here.

## PyTorch

- The process groups stay the same objects, and get new subgroups in each generation. Making them again would mean making the meshes and the wrapped model again.
- A spare builds its model only once it has a rank, since FSDP2's shards differ in shape. That time is part of the recovery.
- An image is a pickle with its tensors beside it. A fixed layout would need the optimizer's state before its first step, and no way to make that suits every optimizer.
- An exception cannot be thrown into a `for` loop's generator, which is why a step is also a `with` block.
- `shrink_group` and `reconfigure` start a launch whose name every rank can work out, since PyTorch's store is lost with rank 0.

## What the checks found

- In 2 of 200 random stories, a replica that also kept a copy of its own shard was counted as two holders, and one of two spares got nothing.
- A test that fails each call of a step in turn showed that many failures were followed by a second. Closing the old process groups after the reform left their error for the new generation.
- A run of random faults under the PyTorch example stood still at its fourteenth fault. Both idle hosts had been members, and a PyTorch process cannot change its rank.
  Such a process now starts again, as below.

A model that wrote none of this then tried more of what trainers do, each beside a run with no `Job`. They are in `tests/torch_backend/habits.py` and `test_saving.py`.

| Habit | What went wrong | Now |
|---|---|---|
| One wrapper with a `state_dict` holds the model and the optimizer | **Other weights, with no error.** A repeated step added to the failed pass's gradients | The named objects' attributes are searched for modules and optimizers |
| The program keeps `param_groups[0]`, or a tensor as the rate | **Other weights, with no error.** Every start loads the state, and `load_state_dict` replaces both | The first dicts and tensors are filled again |
| DDP with buffers evaluates at the end of a step | A spare broadcast the buffers and the others did not, so the step failed once more | That flag is in the state |
| A shared buffer is later replaced; `unscale_` is inside the step; a hook renames parameters | By reading only: a spare would fill one tensor with several values; the repeat would raise; `strict=False` would load nothing | The image says which tensors were still the given ones; the scaler is reset; it is refused |
| A pipeline's schedule is made before the loop | A spare's stages exchange shapes first, so the step fails 20 times | It is the program's duty to make them again, which gave the weights of a calm run |

The same model ran random calls under `run` on 4 to 6 shaped hosts, for 280 steps in three launches, while ranks died and aborted at random. Six calls were in flight in two groups of different priorities:
reductions and all-to-alls of changing types and sizes, and dispatches whose handles served FP8 rows and combines. Frames were packed, survivors ran on fallbacks, and one launch had shards and a spare.
Every result, every kept buffer and every state was right. A fourth launch gave no verdict, since nothing restarted its dead ranks. No agent or link failed in these.

## A replaced PyTorch process

| Option | Outcome |
|---|---|
| Call the program's training function again, in the same interpreter | Not built. PyTorch caches shardings and compiled graphs, and one stale entry for the old rank would be a wrong answer |
| Exit with a code that asks the launcher for a restart | Not built. Slurm restarts no single task, so the host would be lost for good |
| Run the same command again with `execve` | Chosen. To the job it is a kill and a restart, which it already survives, and the launcher sees nothing |

It does so only once a spare holds its rank. Until then it may get that rank back, with its model still built.

## The spares of a job that has failed

They waited 300 s, since a launch that shows no life may only be cut off. A failing rank cannot announce the end either, because the others may go on without it.
But the agents know whose processes have left. A spare now gives up once no rank is alive and most hosts' agents have said so for 10 s, which leaves time for a launcher to restart all ranks.
A spare that has never seen its launch in any other state keeps waiting, since it may be the first process of such a restart.
