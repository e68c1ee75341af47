# A freeze between two runs stalls a sharded job

Found by a tester, a model that had written none of the code. No step was made for 70 s, though the frozen host's shard had a copy and a spare waited.

**Cause.** It has not been traced.

**Fix.** **Open.** None has been tried.

**Test.** None yet.

It was seen once, with no control. By the tester's reading, `Shards.held` offers no copies just after a run has ended.
