# Groups that were planned on their shares passed `--time-limit`

Found by a tester, a model that had written none of the code. With a limit of 30 s, 528 groups took 102 s.

**Cause.** The prices and the earlier groups used up time that the later groups needed for any schedule at all.

**Fix.** One call of each kind is timed first, and twice that time is kept for each call that is still to come.

**Limit.** Every group must get a schedule, so `plan` is still late if the first schedules alone take longer than the limit. The tester's job was not run again, and may be such a case.

**Test.** `test_groups_on_their_shares_leave_time_for_the_later_ones_first_schedules`.
