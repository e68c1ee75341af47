# An old error in a subgroup hid a call that the program gave up

**Fixed. Grade 1, and new since 0.5.0.** Found by a tester (a model) in a record of faults. A subgroup failed and was closed, and the job went on. Later a rank gave up on an all-reduce
after `join(timeout_s)`, aborted and reformed. The call had returned on the other ranks, but `counted` was false, so the totals differed with no error.

**Cause.** `Meant.find` looked at awaited and unseen calls only if no error had been met, even one that the program had long left behind.

**Fix.** Such an error now stands beside those calls. If they disagree, testing `counted` raises `OutcomeUnknown`, as in 0.5.0. The same holds for an error that a subgroup's own reform has answered.

**Test.** `test_nor_does_an_old_error_in_a_subgroup_hide_that_call`.

**Failed try.** Adding every unseen call also added the old failed one, as a newly lost call. That made the other ranks' planned reform unknown, which `test_a_side_error_does_not_make_a_planned_reform_say_false` caught.
