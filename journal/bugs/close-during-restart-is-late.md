# Closing a new subgroup during a restart left its peer waiting for the arrival timeout

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** The agent of a host outside the subgroup was restarting. The peer heard of the close after 67 s.

**Cause.** A new subgroup, or a group that had just resumed, took any verdict for a restart in disguise. The rank that had closed knew of no
resumption, and was alive, so it was only late for it.

**Fix.** Only a verdict of a lost agent or a silent host is doubted so.

**Test.** `test_a_rank_that_closes_a_new_subgroup_during_a_restart_is_not_waited_for` in `tests/client/simulation/test_resuming.py`.
