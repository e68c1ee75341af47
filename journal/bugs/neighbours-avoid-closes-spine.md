# One job's `avoid_links` closes a spine to another job on its hosts

**Open.** Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches, the other job put 1% of its bytes there and not half, and its calls took 377 ms and not 263.

**Cause.** A host has [one mask for all of its groups](two-jobs-cross-avoided-links.md).

**Fix.** None has been tried. Each job needs its own mask.

**Test.** `test_a_spine_that_one_job_avoids_stays_open_to_another_on_its_hosts` in `tests/simulated/test_forbidden_links.py`, which is expected to fail.
