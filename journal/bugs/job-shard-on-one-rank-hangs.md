# A shard that only one rank names hangs a `Job`

Found by a tester, a model that had written none of the code. The first form of [the rules of a `Job`](../job-rules.md) brought it, and no release has it.

**How it showed.** Of three ranks, only rank 0 named a moving average. The job stood before its first step.

**Cause.** Each supervisor decided from its own image whether all ranks' generators are copied everywhere, so their calls did not pair.

**Fix.** They decide together.

**Cost.** One short call in each generation.

**Test.** `test_one_rank_alone_may_name_a_shard` in `tests/torch_backend/job/test_operations.py`.
