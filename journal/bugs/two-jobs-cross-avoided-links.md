# Two jobs on the same hosts cross the spines that they avoid

**Open.** Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches, one job avoided the first of two spines and another the second. The first job put half of its data on its avoided spine.

**Cause.** A host has one mask of source ports for each peer, made from the links that any of its groups avoids. If those cover every path, it confines nothing.

**Fix.** None has been tried. Each job needs its own mask, in the pump's channels.

**Test.** `test_two_jobs_on_the_same_hosts_each_keep_off_their_own_spine` in `tests/simulated/test_forbidden_links.py`, which is expected to fail.
