# With relay buffers of 4 KiB, planning a large sum took many minutes

Suspected by a tester, a model that had written none of the code: `plan` of a `groups` workload of 512 MiB had not ended after seven minutes.
That folder was not kept. Of 585 random workloads with extreme buffers, sizes, rates and flags, 15 had not ended after 25 s on one core.

| Cause | Fix |
|---|---|
| Chunks must fit the buffers, so each flood took seconds. The search ran one for every window and set of lanes, or hundreds with `--epochs` | Beyond 32,768 chunks it stops once it has flooded 2^23 hosts times chunks |
| An idle lane looked through every chunk that had been released | The window holds at most 32,768 |
| Shallow trees were grown and delayed in Python, chunk by chunk, and twice for one size | Runs of chunks share a tree, the delays are compiled, and each size is tried once |
| With too few `--epochs` for its relays, an all-to-all searched every epoch for every chunk | That is refused at once. Beyond 16,384 epochs, so is a mean fill of over 60% |

**Wrong guess.** That one flood was the trouble. Most were linear in their sends.

**Since.** Fourteen of the 15 end in 4 to 91 s, and the other is refused at once. Of 879 more, with 479 of `groups`, three passed their limit of 60 or 90 s.
Each had over 700,000 `--epochs`. Time is still in proportion to the sends that buffers and flags force, up to their stated limits.

**Cost.** Such plans get less search, and may be slower: on one of the 15, a later flood would have ended 30% sooner. Other plans are unchanged.

**Test.** `tests/plan/test_effort.py`, which counts work and not time.
