# A slow follower skipped commits

Found by a tester, a model that had written none of the code. It was paused and then throttled while etcd compacted. It said that it was ready, and
later led without an acknowledged schedule.

**Cause.** It trusted etcd's watch to deliver everything or to end.

**Fix.** Revisions must be consecutive. That alone would miss a commit that arrives without its deletions, so each commit also writes a manifest of
itself (`commits.py`). After any mismatch, or 2 s of silence while etcd is ahead, the follower reads the whole store. It is not ready if it is 4 s
behind.

**Test.** `tests/storage/test_following.py`, against a watch that skips, drops, repeats and falls silent.

**Cost.** One more small key in each commit.
