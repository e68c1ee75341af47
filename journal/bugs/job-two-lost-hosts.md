# Two lost hosts end a job that names only replicas

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** Two of four hosts died. Two replicas and two spares were left, but the job lacked "the shards of rank 1".

**Cause.** Each rank's generators and buffers are a shard of its own, which had one backup.

**Fix.** In a job that names only replicas, every rank keeps those shards of all ranks, if they add up to at most 1 MiB. A larger job keeps one backup, as the manual now says.

**Cost.** An all-gather in each step, in place of the copy to another rack.

**Test.** `test_a_job_of_replicas_outlives_two_hosts_that_keep_each_others_shards` in `tests/torch_backend/job/test_operations.py`.
