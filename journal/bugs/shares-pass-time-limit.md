# Groups that were planned on their shares passed `--time-limit`

Found by a tester, a model that had written none of the code. With a limit of 30 s, 528 groups took 102 s.

**Cause.** The prices and the earlier groups used up time that the later groups needed for any schedule at all.

**Fix.** One call of each kind is timed first, and twice that time is kept for each call that is still to come.

**Limit.** Every group must get a schedule, so `plan` is still late if the first schedules alone take longer than the limit.

**Run again,** with 528 groups and a limit of 30 s, in single runs on one core. On leaves and spines with `--chunks 2` they took 7 s. On a torus of 256 hosts with buffers of 64 KiB they took 104 s under a profiler, of which 51 s
went into timing one call on a 528th of each buffer. Calls are now timed on whole buffers, and the same plan takes 51 s. The joint method uses half of that before it gives up.
With usual buffers and a message cost, that torus took 169 s, mostly for first floods.

**Failed try.** Whole shards for groups that are late. The last case still took over 100 s, probably since no shard fits a group's share of a buffer.

**Not chosen.** Stopping at the limit with no schedule. The manual promises one even after it.

**Tests.** `test_groups_on_their_shares_leave_time_for_the_later_ones_first_schedules` and `test_no_group_is_timed_on_a_sliver_of_the_buffers`.
`test_groups_keep_to_a_limit_that_their_first_schedules_would_pass` is expected to fail.
