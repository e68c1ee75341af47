# A variable that is only printed stops a resume, with no warning before

Found by a tester, a model that had written none of the code. The first form of [the rules of a `Job`](../job-rules.md) brought it, and no release has it.

**How it showed.** The last validation loss, a flag that prints a message once, or a deadline made from a clock stopped the job at its first failure.

**Cause.** A variable that the repeated step did not set again could only differ, and only carried numbers brought a warning.

**Fix.** Such a variable gets its saved value after the repeated step, where the original's result shows that it is wrong. The first try loaded any that had its first value, which spoiled a flag that the step had rightly set to that. All but flags now bring the warning, and arithmetic on a clock's reading counts as one.

**Cost.** None.

**Test.** `prints_a_score_that_is_seldom_new`, `sets_its_first_value_again` and `times_itself` in `tests/torch_backend/job/test_variables.py`.
