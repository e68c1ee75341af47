# A short pause froze a root with many groups

Found by a tester, a model that had written none of the code. With 1,000 idle subgroups, a pause of 5 s failed another job on the root's host.

**Cause.** Each group sent each member a reassurance, and each of those assessed, and listed, every group's trouble.

**Fix.** A peer gets one reassurance for all groups, at most every 0.1 s. A heartbeat lists a trouble once, with its groups. An idle group looks once
a second, not four times.

**Test.** `test_a_pause_costs_a_root_little_for_each_idle_group` in `tests/simulation/test_one_deadline.py`.
