# One slow port made a `groups` workload pathless

Found by a tester, a model that had written none of the code. The same collective was planned when written without `groups`.

**Cause.** Shares follow sampled chains. A slow host came last in each, so it got no link out.

**Fix.** A host that starts no chain sends its shard to one that does. If a call still has no schedule on its share, all get more even shares.

**Test.** `test_a_slow_host_that_starts_no_chain_still_gets_its_links` in `tests/plan/test_bounds_and_limits.py`.
