# A reform writes no buffer, and one group owns a buffer

## The problem

Two known issues gave a wrong answer, and neither could be patched.

- [A reform wrote an in-place result over a buffer](bugs/reform-overwrites-refilled-buffer.md) that the program had filled again with the same bytes. The client guessed whether the program had taken the buffer back: by a digest, by later calls on it, and by whether the reform came inside the error's `except` block.
- [A failed call did not mark an output](bugs/shared-output-unmarked.md) that another group's open call used. The same bytes were promised both to be marked and to be kept.

Five earlier tries are in those two files and in [a third](bugs/reading-outcome-overwrites-buffer.md). Each moved the wrong answer to another program.

## Results

Nothing is written once a call has raised. An in-place result in doubt is copied to a new array, which `error.result` hands over. That copy replaces the digest, and only a failure pays for it.
`run` and PyTorch never ask for such a result, so they make no copy.

The danger is a program for 0.6.0, which tests `counted` or compares `committed_step`, and then uses its buffer.

| Option | Why not, or what it costs |
|---|---|
| Remove `counted` and `committed_step`, as a model's review proposed | It deletes about 290 lines, of `counting.py` and `errors_met.py`. Every program that follows 0.6.0's manual stops, though those with separate outputs were never wrong. A call that Ctrl-C interrupts has no error to ask |
| Keep `counted` only after a call has raised | The manual also promised answers after a poll, a timed `join`, an abort and a planned reform. Most of `errors_met.py` is about errors in subgroups and threads, and would stay |
| Return an object that raises when it is tested, as 0.6.0 did | `counted is False`, `int(step)` and `range(step)` get past it. A [sum got past it](bugs/sum-with-incomplete-step.md) before |
| Raise `OutcomeUnknown` | That is a `CollectiveError`. A loop that tries `reform()` again on one would get a planned reform's `counted`, which is true |
| Stop raising once `error.result` has been read | An old wrapper for `dispatch` may read `result` from every error |
| **Raise `UnwrittenResult` when the field is read** | Chosen. A new program that wants the step's number reads `step` |

The fields also raise where they tell of a *later* call, since calls commit in order. `committed_step` goes on raising at further reforms, until another call has counted.
What no guard can see is a program that asks nothing here, and learns from another rank that the step counted.

## Owners

Before overlaps between groups were refused, a model logged them on 0.6.0, with four ranks on real processes. A call counted as an overlap if it shared written bytes with another group's call that the program had not waited for, whether or not that call had ended.

| Program | Groups | Calls on rank 0 | Made beside another group's call | Overlaps |
|---|---|---|---|---|
| DDP, with unused parameters and a scaler | 1 | 25 | 0 | 0 |
| ZeRO in its own group under DDP, with and without bucket views; post-local SGD | 4 | 104 | 0 | 0 |
| FSDP2; Qwen3 | 1 each | 39; 19 | 0 | 0 |
| HSDP | 3 | 51 | 0 | 0 |
| Pipelines: under FSDP2; `examples/torch/pipeline.py` | 3; 4 | 68; 293 | 0; 215 | 0 |
| Tensor parallelism under FSDP2, eager and compiled; 288 redistributions of a DTensor on a 2 x 2 mesh; chains of functional collectives, eager and under Inductor | 3 | 807 | 0 | 0 |
| Megatron-core's DDP with overlapped reduction and gathering, tensor parallelism, and one or two optimizer instances | 7 | 105 | 10 | 0 |
| Megatron-core's experts; `examples/torch/moe.py` and another layer of experts | 1 each | 93; 51 and 91 | 0 | 0 |

These ran on a CPU. Code that orders its calls by CUDA streams alone was not tried.

| Option | Why not, or what it costs |
|---|---|
| Refuse until the program has *seen* the earlier call's end | The error would not depend on timing. But a program also learns of an end from a later call, a future or a reply, and each call that nobody waits for would have to be remembered. A false refusal stops a right program |
| Block the later call's caller | `async_op=True` would block, and could deadlock where Gloo does not |
| **Refuse while the earlier call is open, or has failed unseen** | Chosen. A program that forgets its `wait()` gets the right result or the error, depending on timing |

A functional collective's result promises to wait at its first use, so another group's call on it blocks, as on Gloo.

## What could not go

- `remains.py`. Closing a group raises nothing, so its failed call must go on owning its buffers, without keeping them alive. Otherwise the next group sends the mark on as data.
- The lookouts of PyTorch's queued calls. A collective can still wait behind its own group's message to a late rank, while another rank freezes.
- Within one group, starting a call on a busy buffer still blocks.

So the source did not shrink: the guards are a little longer than `withheld.py` was.
