# A receive from any rank hears of a process's death only after 25 s

A model found it among the [eased limits](../eased-limits.md). It is open. The error is inside the 30 s.

**Cause.** An agent sees the same when a rank is killed as when it exits without closing its group. After such an exit, the manual gives the other ranks 25 s to answer.

**Not built.** An exit handler could tell the agent that the exit is orderly. But a forked child of `multiprocessing` ends with `os._exit`, and so would count as killed and fail a healthy receive.

The agent could read how the process ended in `/proc`, but only until its parent has reaped it, so the same death would fail a receive in some runs and not in others.

**Test.** `test_a_receive_from_any_rank_hears_of_a_death_within_seconds` is expected to fail.
