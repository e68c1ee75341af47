# An old error in a subgroup hid a call that the program gave up

**Fixed. Grade 1, and new since 0.5.0.** Found by a tester (a model) in a record of faults. A subgroup failed and was closed, and the job went on. Later a rank gave up on an all-reduce
after `join(timeout_s)`, aborted and reformed. The call had returned on the other ranks, but `counted` was false, so the totals differed with no error.

**Cause.** `Meant.find` looked at awaited and unseen calls only if no error had been met, even one that the program had long left behind.

**Fix.** Such an error now stands beside those calls. If they disagree, testing `counted` raises `OutcomeUnknown`, as in 0.5.0. The same holds for an error that a subgroup's own reform has answered.

**Test.** `test_nor_does_an_old_error_in_a_subgroup_hide_that_call`.

**The first fix was partial.** A second tester (a model) ran 108 programs and showed four more wrong answers, all in plain use. An error was not aged by calls in a sibling subgroup, nor if another thread had met it.
A `join` that had timed out was never aged, so it hid a later call, or answered true for a step that nobody made. Errors, starts and timed waits now share one order, and whatever the program may have left behind stands beside what came later.
That tester also showed that the first fix made other ranks' planned reform unknown if a receive had been lost with the old error.
The tests are `test_nothing_that_the_program_has_left_behind_answers_for_its_last_step` and `test_a_receive_that_was_lost_with_an_old_error_is_no_news_to_other_ranks`.

A third tester showed that a sibling's or a thread's error still hid an unwaited call if the program reformed with no abort. Such calls now stand beside it too. With no call in flight, that error still answers, as the first call that raised.

**Cost.** Each call's start takes a number from a counter. Such programs get `OutcomeUnknown` where the old answer was right by chance. A fourth tester showed one: the error's handler starts a call in a healthy subgroup, and does not wait for it. Waiting for it, or asking the error's own `counted`, avoids that.

**Failed try.** Adding every unseen call also added the old failed one, as a newly lost call. That made the other ranks' planned reform unknown, which `test_a_side_error_does_not_make_a_planned_reform_say_false` caught.
