# A spine that one job avoids is called dead if another job's host coordinates

**Open.** Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches, its four healthy links were rated at 0% for the whole cluster.

**Cause.** The coordinator knows only what its own host spares, so it misses the other job's traffic there.

**Fix.** None has been tried. Hosts' reports would have to say what they spare.

**Test.** `test_a_spine_that_a_job_on_other_hosts_avoids_is_not_called_dead` in `tests/simulated/test_forbidden_links.py`, which is expected to fail.
