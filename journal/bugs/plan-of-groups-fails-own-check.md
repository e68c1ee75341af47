# `plan` refused its own schedule for groups

Found by a tester, a model that had written none of the code. It took a message cost and small relay buffers: 2 of 130 random workloads. The fix for groups' message cost had caused it.

**Cause.** I had assumed that a message cost rules out a period, but the planner's last resort has one.

**Fix.** Such a schedule is written out piece by piece before the groups take turns, and the verifier counts every piece's start.

**Test.** `test_groups_whose_small_relays_need_a_period_take_turns_too`.
