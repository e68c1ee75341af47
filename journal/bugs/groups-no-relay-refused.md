# A `groups` workload with `no_relay` was refused as pathless

Found by a tester, a model that had written none of the code. A full mesh of four hosts got no plan, though it did outside `groups`.

**Cause.** Shares follow chains through a group's members, whether or not those may relay, and links that no chain used were barred.

**Fix.** A chain goes on from its last host that may relay. If a call still has no schedule on its share, all get more even shares.

**Failed try.** Even shares alone gave a plan, but one that was four times as slow.

**Test.** `test_a_group_whose_hosts_may_not_relay_is_planned_as_well_as_alone` in `tests/plan/test_bounds_and_limits.py`.
