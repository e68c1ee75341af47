# A launch went on twice when the hosts that had gone on lost their caches

Found by a tester, a model that had written none of the code. After a rollback to a snapshot, both halves committed different sums for one step.

**Cause.** An agent that remembered nothing counted as one that had had no part in a lost generation.

**Fix.** Every agent saves the first mark that it gets. So a known host that comes with none has lost its memory, and vouches for no launch from before then, until that launch is seen
working or has gone on. The store keeps this through later starts, by which the agent has a mark again.

**Not taken.** Trusting only agents that never restarted would also cover a cache that is itself rolled back. But then the reboot of a machine that is both a host and the lone controller
would end a job of two hosts. That case is left, with a test that is expected to fail.

**Test.** `test_hosts_that_lost_their_caches_cannot_vouch_for_a_launch`.

**Cost.** If half of a job's hosts lose their ranks and their caches while all controllers restart, the job must be launched again.
