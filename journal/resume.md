# A `Job` resumes, and the resume is checked

## The problem

Until 0.7, a PyTorch `Job` put its surviving processes back to the start of a failed step, and gave a spare the same state. To do that it searched
hooks, closures, globals and helpers for whatever might be state. Each fix to that search broke another program: most of the README's rows of wrong
answers were the search's, and it had grown to 26 files. It guessed a fact that only the program knows.

## The options

| Option | Outcome |
|---|---|
| Call the program's function again in the same process | Not built. Globals survive on survivors only, so they and the spare differ |
| Survivors go on, and a newcomer loads a `state_dict` | Not built. The failed pass's traces stay, and ranks differ with no error |
| Restart by `exec`, and load from memory | Not built. It has the same contract as the chosen design, but pays for the imports again |
| A forked snapshot of each step for survivors | Not built. A spare still lacks the hidden state |
| Pickle all that is reachable | The old design. Copies lose their other names, and a flag travels without its hook |
| Every rank starts again at `Job()`, in a fork, and loads only the named state | Chosen. Survivors and spares cannot differ, since no process is put back |

The commit "Recover by a resume from the named state" has the prototype. It added 884 lines to the source and removed 5,345. On an unshaped testbed with four cores, beside other load:

| From a kill to a new step, s; four ranks | 0.6.0 | Prototype |
|---|---|---|
| DDP; a stock Qwen3 | 1.4 to 1.5 | 0.7 to 0.8 |
| Pipelines; experts | 1.5 to 1.8 | 0.9 to 1.0 |
| FSDP2 and HSDP, in bfloat16 | 2.7 to 2.8 | 2.2 to 2.3 |

| Qwen3 under FSDP2; two ranks, three alternating runs | No `Job` | 0.6.0 | Prototype |
|---|---|---|---|
| A step with 0.5 MiB of state, ms | 41 to 58 | 58 to 95 | 55 to 71 |
| A step with 46 MiB, ms | 269 to 287 | 336 to 388 | 315 to 356 |
| A rank's memory with 46 MiB, MiB | 449 to 472 | 554 to 584 | 623 to 646 |

## A check under default settings

A resume makes a step again whose result is known, so it can notice unnamed state. But by default the order of a sum follows the schedule, which a failure changes,
and some CPU kernels add in an order that is left to chance. The prototype therefore checked only programs that had asked for deterministic algorithms.

| Option | Outcome |
|---|---|
| Compare within a tolerance | Not built. Adam turns a gradient near zero into a whole step of either sign, and a router's choice can flip, so any tolerance is a guess |
| Compare the inputs of the step's first sum | Not built. A `combine` comes early in the forward pass, and a new DDP fills its buckets in another order |
| Fix the order only in the first steps | Built, as `check="once"`. It cannot check the resume after a real failure, which is the one that follows a hook added in step 1,000 |
| The `Job` turns deterministic algorithms on | The default. A job's bits then do not depend on its faults, which is also what users expect |

The default has a price. [A large reduction in a fixed order](same-bits.md#what-it-costs) took 1.7 to 3.6 times as long with several ranks on a host. All-to-alls and gathers do not change.
An order that sums inside each host first would be as repeatable within one job, since a host's ranks move together. It needs a new kind of call, and has not been tried.

### False alarms

A false alarm ends a correct job at its first failure, so each cause that was found has a rule:

| Cause | Rule |
|---|---|
| The time, or an unseeded generator, reaches the state | A difference is tried again by a second resume. Only an entry on which the two resumes agree with each other counts |
| A spare has another processor, or another number of threads | Each result says what computed it, and only like results are compared |
| A new data iterator draws a seed in a resumed worker's first step | A global generator that the original step did not use is put back after that step |
| torchdata's loader draws when it is first asked for its state | Each object is read once after its load, before the generators are set |
| The setup draws from an unseeded global generator | The image has the generators as they were at `Job()` |
| A monitor adds a hook by the clock | The prototype compared the places of hooks, and told a library's hooks by their path. That is gone: a hook that matters changes the result |
| An unnamed plain SGD, or a scaler that is off | The prototype refused both. They are now refused only if they have state |

A compiler that changes its code after some calls is still stopped if that changes bits. It does have unnamed state.

### The trial

The prototype's drill killed the worker and resumed. Made in every launch, that would reset an unnamed counter in a run with no fault, and silently if the counter matters only later.
So the trial is a second worker, which runs while the first one waits, and is then thrown away. It costs a second model's memory for one step.
A trial can fail for a reason of its own, such as a port that the first worker holds. It therefore never raises: any doubt leads to a real resume, which decides.

### What no design can check

Whether an unnamed variable will matter in a later step cannot be known without making that step. A resume then equals a restart from a checkpoint file.
`counter_that_matters_later` in `tests/torch_backend/job/habits.py` shows that the trial leaves such a program alone, and that a later failure stops it.

A tester, which is a model, found that the first check compared too little. Nothing that is named depends on an unnamed moving average, or on a probe that plain SGD trains, so both began again with no error.
So did the rate of an unnamed SGD that steps only now and then. Refusing all of these would also refuse a wrapper that saves copies, and a rate that is derived from the step's number.
Their digests are therefore compared with the image. An unnamed module counts only if the step changes it, since a copy that is filled before each use is stale in between.

A reference model that `restore` fills, and that only some steps use, passed the check as well. Unnamed modules' parameters are now compared before and after `restore`.

## Smaller decisions

- **Unfinished reductions.** FSDP keeps unreduced gradients in private buffers, and DDP a list of used parameters. 0.6.0 saved one kind, refused another, and replayed the third by a pass that added nothing.
  Such a step is now simply not saved.
- **DDP's bucket views.** DDP divides a gradient that lies in its bucket, and multiplies any other by the inverse. A loaded gradient lay outside, which gave other bits, silently under `no_sync`.
  Every test had two or four ranks, where the two agree; a tester found it on three. A load now moves such gradients into the buckets, and DDP's tests use three ranks.
- **Pipelines** find their shapes by a pass that clears gradients, so a resume undoes it. The hook for that was at first set only if `pipelining` was imported already. The trial caught a program that imported it in its first step.
- **Gloo groups** blocked, since the ranks share no store. A store on rank 0 would have made them work, but a lost peer then raises Gloo's own error, which looks like the program's. They run on Timeweave instead.
- **Signals.** Forwarding every signal gives a worker two copies of Ctrl-C, and of Slurm's. A process group of its own would cure only the first, and would break a debugger's terminal.
  The idle template sees whether it was signalled too, which tells the two cases apart.
- **A lone `break`.** The first version of this design let that rank's call after the loop pair with the others' step, [an old bug](bugs/lone-break.md). Such calls now carry a label.
  Its first fix took a loop that an exception had ended for a `break`, and every rank left.

## The storm that gave other bits

One storm of the prototype, with pairs of kills and pauses, gave other bits. It kept no log. Two causes are possible, and neither has been shown to be the one:

- A process's first `exp` on two threads gave other bits in 8 of 3,100 tries, in PyTorch alone, and that program made one before `Job()`. A later try on busy cores gave none in 1,000. Importing `Job` now makes a first `exp` on one thread.
- The prototype's worker began its first step before the supervisors had agreed that all ranks' checkpoints were of one step. It now waits.

`python -m tests.torch_backend.job.storm` keeps each storm's log. At the commit "Keep the storms to faults that an unshaped testbed has", seeds 1 to 20 made 320 faults on five busy cores.
All 36,000 digests had the bits of a run with no `Job`, and every process ended with 0. Four storms lost both copies of a shard, and went on from a checkpoint on disk.
Eight more, after the fixes to signals, bucket views and reforms, gave the same bits too.
