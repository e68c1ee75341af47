# The kernel kills an agent at its cgroup's limit on memory (partly open)

Found by a model, from reading [an earlier fix](call-ends-agent-short-of-memory.md). One large call could fail every job on its host.

**Cause.** The agent learnt that memory was short from a trial `mmap`. A cgroup refuses none.

**Fix.** The same check first reads the limit and usage of the agent's cgroup and of each that encloses it, in either version. Caches that the kernel can give up count as free.
A cgroup that may swap is ignored, since its usage can stay at the limit with no harm.

**Left.** Another process in the cgroup can take the room after the check. A page of a rank's array counts against the agent if the agent is the first to touch it.

**Cost.** Two small reads for each cgroup at each check. A call that would have fitted with under 16 MiB to spare now fails.

**Tests.** `test_so_it_does_in_a_cgroup_that_would_kill_it` and the next. They use a mock of the kernel's files. No real cgroup's limit was tried.

**No test** of what is left. Only the kernel charges a page to whoever touches it first, and kills. A mock would assume the result, and a test cannot count on the right to make a cgroup.
