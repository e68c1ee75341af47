# `explain` of groups named the wrong bottleneck

Found by a tester, a model that had written none of the code, in 1 of 172 random small workloads. It blamed a healthy port, and its joint bound was below one entry's own. `plan` gave a gap of 93% for one of 16%.

**Cause.** A plan on joint paths kept their prices, though the balanced flow that `place` uses proved more. `explain` mixed the two.

**Fix.** A plan over 2% above its bound tries that flow's prices too, unless it is very large or out of time. `explain` always does, and also tries each entry's, so it is right for stored plans too.

**Cost.** One more flow for such a plan, whose version may change, and for each `explain` of groups.

**Tests.** `tests/plan/test_weak_bounds.py`.
