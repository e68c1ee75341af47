# A receive from any rank broke a planned reform

A tester, which was a model, found it before release. 0.5.0 was right. The listening rank came last to a reform, or to a subgroup's close. `counted` was unknown on every rank, and listening again on that buffer aborted the group.

**Cause.** The receive failed once all other ranks had left in order. That counted as a lost call, and its buffer stayed guarded.

**Fix.** Such a receive counts as cancelled, as it does at the rank's own close.

**Test.** `test_a_receive_from_any_rank_breaks_nothing_when_the_others_leave_first` in `tests/client/simulation/test_buffers.py`.
