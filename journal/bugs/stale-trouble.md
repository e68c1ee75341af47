# A trouble that was over failed a later call

Found by a tester, a model that had written none of the code. 20 s after harmless pauses, a healthy call failed at once.

**Cause.** A status from a step that had committed stored its trouble for the next.

**Fix.** The root ignores the troubles of earlier steps.

**Test.** `test_a_trouble_told_of_a_step_that_has_committed_fails_no_later_one` in `tests/simulation/test_one_deadline.py`.
