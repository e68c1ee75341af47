# With 72 spines, a drain could leave a job with no schedule

Found by a tester, a model that had written none of the code.

**Cause.** Only 64 paths to a switch are offered, and the leader counted on any shortest one.

**Fix.** For such a switch, it follows the 64 forwarding trees over the links that are left.

**Not taken.** Listing each pair's paths, which would hold the leader up on most fabrics of three tiers.

**Test.** `test_spines_that_no_offered_route_crosses_join_no_hosts` in `tests/control/test_drains.py`.
