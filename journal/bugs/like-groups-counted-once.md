# Eight like groups were shown as one

Found by a tester, a model that had written none of the code. `job show` gave 11 ms for eight data-parallel groups on the same hosts, whose joint bound is 86 ms.

**Cause.** Groups with the same call on the same hosts share a schedule, and their number was not stored.

**Fix.** A job stores it. The row says how many groups it stands for, and its times are multiplied by that.

**Left.** That counts a call's latency once for each group, which overstates the times of tiny calls. A joint flow still weighs such groups as one, which can cost speed.

**Test.** `test_groups_that_share_a_schedule_all_count_in_its_times`.
