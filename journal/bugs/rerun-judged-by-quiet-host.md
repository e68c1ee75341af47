# After a restart, a call failed for a host that was due little

Found by a tester, a model that had written none of the code. A slowed call with counts would have returned after 26.5 s, and failed at 24 s. An earlier fix, c58394d, caused it.

**Cause.** A rerun was judged by the host with the least progress. One that expects a single frame has none until that frame's turn.

**Fix.** Hosts tell the root how much they are due, and only those with at least half of the mean are looked at.

**Test.** `test_a_rerun_is_not_judged_by_a_host_that_is_due_little` in `tests/simulation/test_healing.py`.
