# A review of the fast paths

A model that wrote none of it read the code that is new in 0.7.0 for its likeliest wrong answers, and tried each on real agents.
It had 45 minutes and three cores, which the test suite loaded too. Each run below took 15 to 150 s, so a rare fault can have escaped.

## What it found

| Fault | Cause | Fix |
|---|---|---|
| An asynchronous call sent another tensor's bytes, and succeeded. Its input was a shared tensor whose storage the program had freed with `resize_(0)` while the call was open. An ordinary tensor of 512 KiB gave the right result | The memory went back to its pool at once, and the next shared tensor got it | A call that uses leased memory in place keeps the lease. `shared_tensors.py` tests it |
| A healthy launch's rank was moved to a spare, because a rank of another launch's `Job` was late on the same host | Workers were matched to a launch by the job's name, and many launches have `default` | The workers' name has a digest of their launch's id. The same run then moved nothing |

[A later rule](bugs/tensor-freed-in-flight.md) replaced the first fix, and covers every tensor.

## What it suspected in vain

The main tool made ranks, as processes, repeat calls whose shapes differ in one field only: the kind, type, op, root, size or order of sums.
Buffers were shared, private, strided or in place, and calls were blocking or queued. It checked every byte. It overwrote each shared buffer as its call returned, and looked for later writes.

| Suspicion | What ran | Result |
|---|---|---|
| The C takes a call for another of as many bytes | About 15,000 calls, with subgroups, skewed counts, several ranks a host or a process, and paused agents and ranks, and restarted agents | All right |
| Ranks' calls or counts differ, and a leased step commits | 156 mismatches after warm shapes, each followed by a reform | All failed on every rank, and kept their inputs |
| A leased step counts on some ranks only | 58 kills and freezes of a rank, an agent or a host. In 20, some rank was in doubt | Survivors counted the same steps, and no fewer than any rank had returned from. No step in doubt came to count, so that case is untried |
| A leased call stays open | An agent frozen under the default limits, once | It failed after 20.1 s |
| Datagrams are stale, mixed up, or read from a buffer after its call | About 6,000 calls on hashed fabrics, with loss of up to 30%, cuts, restarts, MTUs of 1,500 and 1,401, and four of the testbed's quirks | All right; the longest took 2 s |
| Shared tensors change after a fork, or their memory is reused too soon | 290 calls of each of 4 ranks, of 11 kinds, with forks during open calls, dropped tensors, a `Job`'s sums by host and 12 restarts of agents | All right, in parents and children |
| A frozen agent wakes, and writes into reused memory | Four large calls failed, and their memory was filled anew before it woke | Nothing changed |
| A short dispatch or combine mixes up handles | 506 calls on both sides of the limit, in flight, with old handles | All right |
| The tree's sums, averages or uneven hosts are wrong | 40 calls on 66 hosts; 2,000 on up to 7, with the limits lowered to give a deep tree, under cuts, restarts and reforms | All right |
| Widened sums overfill a small relay on the tree | `float16` sums and `int8` averages near the limit | They get a plan instead |
| Guests, which the service had only planned, fail on real agents | 6 groups with 2 guests, which were paused, restarted and killed | All right; the longest call took 1.1 s |
| A move loses a shard | The sick host, the spare or the controller was killed just after the order | Each state was exact |
| A layout of replicas sends a token astray; `place --dir` takes a host that is not free | 1,500 random layouts; four placements beside a job and a drain | All right |

To test the tool, the C's check of votes was removed. Mismatched counts were then caught. Mismatched kinds of call still failed as they should, by some other check.

One run of large calls gave no report for 120 s. Its logs show steps going on, and two runs of the same seed with a watch on progress ended well, so the tool's own limit was the likely cause.

## Only read

- Users' own jobs let nobody change another's. But a user can take a name that the administrator uses between launches. The administrator's submit under that name then succeeds, and serves only the user.
- The counters of datagrams were not made to wrap, and no datagram was damaged or repeated on purpose.
