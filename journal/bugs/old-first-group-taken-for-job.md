# After an upgrade, a first group on all hosts was taken for the whole job

Found by the model that wrote [the migration](upgraded-group-versions-trimmed.md), in a test. A rollback returned that group alone.

**Cause.** 0.5.0 kept no list of a replaced submit's groups, and the migration guessed only from their hosts.

**Fix.** 0.5.0 answered a submit once every group had a plan. So a version may have had groups if its job has a plan for another call that is older than the answer, and that no earlier submit explains. A rollback to it is refused.

**Left.** If 0.5.0 has deleted the other groups' plans, or another job had made each of them first, the records are exactly those of a plain job. Only refusing every rollback across the upgrade would cover that,
and a stored schedule must stay usable.

**A lead that is no bug.** The migration marks every old plan as given out. 0.5.0 did not mark the later groups, so any plan may have been. That keeps at most 256 replans, or 1 GiB, until the next `schedule collect`.

**Test.** `test_an_old_first_group_on_all_hosts_is_not_taken_for_a_plain_job`. `test_nor_is_one_whose_other_groups_have_left_no_plan` shows the rest, and is expected to fail.

**Cost.** A plain job whose launches had made other calls before a submit cannot be rolled back to that submit across the upgrade. It must be submitted again.

**Later.** A tester, which is a model, saw that a plan which is part of a joint flow shows that it had siblings. Such a version is now refused too: `test_a_part_of_a_joint_flow_is_not_taken_for_a_plain_job`.
It also proposed to refuse every rollback to a version from 0.5.0. That would close the rest, but was not done, since no plain job could then be rolled back after an upgrade.
The cost above had been hidden by a change of dates in `test_the_calls_of_a_plain_jobs_launches_are_not_taken_for_groups`. Its first case is back, and is expected to fail.

**Tried, undone, and given up.** The proposal was built, and closed the rest. But it refused every plain job's rollback to a version that 0.5.0 replaced, which is plain use after an upgrade.
The records in `test_nor_is_one_whose_other_groups_have_left_no_plan` are exactly a plain job's, so no rule can refuse one and serve the other. In that case 0.5.0 has already deleted the later groups' plans, and the upgrade loses nothing.

**Shown on real records.** A controller of 0.5.0 was given an all-to-all on four hosts, and then another workload. In two more runs that all-to-all was the first of two groups, and the second group's version was collected.
All three stores had the same version, demand, basis and method for it, no share of a joint flow and no rooms, and the same history and previous version for the job. Only dates and requests' receipts differed, and those name no group.
So nothing is left from which an upgrade could learn that there were groups.

**Closed.** With [revisions](../revisions.md) every earlier submit under 0.5 is refused with the cause, and `--alone` returns a plain job to one: `test_a_version_of_0_5_is_refused_until_the_operator_says_that_it_was_alone`.
