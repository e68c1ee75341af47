# One job's call ended an agent that was short of memory

Found by a tester, a model that had written none of the code. Under `RLIMIT_DATA`, a large all-reduce aborted a relay's agent, and so every job on it.

**Cause.** Every allocation in the pump aborted when it failed.

**Fix.** What grows with a call is taken only while 16 MiB more could be had, which is left for Python and for other jobs. Then a relay refuses
frames, as when its buffer is full, and the run that keeps most partial sums fails its group, whichever run asked. Large tables raise
`MemoryError` first. An errand that meets one starts again.

**Left.** The pump still aborts if it cannot get a few hundred bytes even after giving up a reserve of 8 MiB. [A cgroup's limit](cgroup-kills-agent.md) fails no
allocation. The abort has no test: Python needs memory too, so a real limit ends either at random, and a tester could not reach it.

**Cost.** One `mmap` and `munmap` for each 4 MiB by which the buffers pass their peak, and for each step of over 4,096 rows.

**Test.** `tests/pump/test_short_of_memory.py`.
