# A reform left out a live host though that brought the group below `min_size`

Found by a tester, a model that had written none of the code.

**How it showed.** A group of two with `min_size=2` lost a cable, and one rank went on alone.

**Cause.** Half of the group was always enough.

**Fix.** No host that has come is left out if fewer than `min_size` ranks would remain. A launch with spares or shards is exempt, since it waits and makes no step.

**Cost.** None.

**Test.** `test_no_host_is_left_out_if_that_would_bring_the_group_below_its_min_size` in `tests/client/simulation/test_who_goes_on.py`.
