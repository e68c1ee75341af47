# PyTorch's tensors in shared memory, and the cost of a call

## The problem

An ordinary tensor is copied into memory that the agent shares, and out again. On four hosts and four cores, an all-to-all of 16 MiB took 1.1 times Gloo's time
with `group.empty`, and 1.8 to 2.1 times without. PyTorch had no `empty`, and the backend's own buffers were ordinary too, so a call on lists made four copies.

Unless they say otherwise, figures here are from four cores of a busy machine, with the variants taking turns.

## Which tensors

| Option | Verdict |
|---|---|
| Replace PyTorch's CPU allocator | Not built. It takes C++ that is compiled for each release of PyTorch. Every fork would turn all of a model's tensors into copy-on-write memory |
| Map a file over a tensor's own pages, once it has come twice | Not built. The pages outlive the tensor inside `malloc`, which counts on `MADV_DONTNEED` to zero them, and on a fork to copy them |
| Swap a repeated tensor's storage, as `share_memory_` does | Not built. Nothing tells whether the program has kept its address, and a stale address gives a wrong answer |
| DDP's buckets | Not built. C++ allocates them, and asks only a backend of C++. An all-reduce in place stages its output anyway, to keep its input through a failure, so only one copy would go |
| **A documented `empty`, and every buffer that Timeweave or FSDP2 allocates** | Chosen |

So a stock all-to-all on the program's own tensors still makes two copies.

FSDP2 gathers in place: its input is a block of its output. Any overlap used to stage the whole output, and to copy it only after the commit. That block never changes, so such a call now counts as separate.
A forward and backward pass of four layers of 16 MiB, on four hosts, took a median of 404 ms (355 to 435) with shared buffers, and 525 (504 to 590) without. Both had the new gather.
Part of that gain is that the buffers are used again, where PyTorch takes new pages each time.

**Resizing.** Trainers free a tensor by resizing its storage, and PyTorch cannot resize borrowed memory. I guessed that `_swap_data_ptr_` would put borrowed memory into a resizable storage,
but it swaps that property too. A subclass of the storage broke `deepcopy`, which checks the exact type. So each storage gets its own `resize_`, which swaps in ordinary memory.

**A bug on the way.** The pool started its thread as the backend was imported, and a `Job` refuses to begin with a thread.

## First pages

A call waited while one thread made every huge page of its buffers, which took [8 s for 2 GiB on new virtual machines](where-the-time-goes.md).
Now up to eight threads make them, and the call waits for at most 0.1 s a buffer. Here pages are far cheaper: a first all-to-all of 1 GiB on two hosts took 0.74 and 0.82 s, against 1.02 and 0.94,
and later ones 0.3. It has not run on those machines again.

Not waiting at all made a dispatch into a wholly new buffer of 60 MB take 63 ms, against 50, since the agent got there first and took small faults.

## The backend's own time

These are microseconds of the backend and PyTorch for a call of 4 KiB, with the plain client stubbed out and warm caches.

| Code | All-to-all | All-gather | Reduce-scatter | All-reduce |
|---|---|---|---|---|
| Before | 58 | 52 | 73 | 67 |
| Cheaper views, no generators, fewer lists | 54 | 51 | 59 | 62 |
| And a short way for a blocking call on plain tensors, while no other is open | 36 | 33 | 39 | 41 |

The profile was flat, with 157 functions a call, so trimming gained little. Where a rank shares its core with an agent the caches are cold, and the same code costs about five times as much:
the rank used 311 us of processor time a call, against 123 in the plain client. PyTorch's own part was 21, and the two views 41.

**Left to try.** Make no `Work` unless the call lasts or fails. The watchers for lost ranks and deadlocks, and other threads' calls, would have to make it on demand.

## Beside Gloo

`beside_gloo --hosts 4 --shared`, on four cores of a busy machine. Cells are Timeweave's time over Gloo's in each of two or three runs, and after the semicolon the same with shared tensors.

| Size | All-to-all | All-gather | Reduce-scatter | All-reduce |
|---|---|---|---|---|
| 4 KiB | 1.32, 0.98, 0.58 | 0.52, 0.41, 0.39 | 0.20, 0.24, 0.17 | 0.29, 0.29, 0.25 |
| 1 MiB | 1.88, 0.96; 1.18, 0.77 | 0.87, 0.75; 0.61, 0.58 | 0.48, 0.35; 0.38, 0.30 | 0.88, 0.82; 0.85, 0.87 |
| 16 MiB | 1.93, 1.70; 1.46, 1.33 | 1.17, 1.00; 0.73, 0.73 | 0.82, 0.80; 0.60, 0.64 | 1.88, 2.35; 1.92, 1.68 |

The runs are of successive commits, and Gloo's own time varied by two. The target of at most 1 is missed for large all-to-alls and all-reduces.
Three runs that included eight hosts were stopped at limits of 70 to 110 s, before they had printed anything. Whether they were slow or stuck is not known, so there is no figure for eight hosts or for 256 MiB.
