# A run after `apply` had raised undid the program's changes

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** It ended with 9 for 500.

**Cause.** The next run always put back the state from before that step.

**Fix.** It does so only for another try at the same run, with nothing changed. Otherwise it raises, as 0.5.0 did, since nobody can know whether the step was half applied. A later fix lets a program go on once it has assigned every array, which leaves nothing of that step.

**Test.** `test_a_state_that_apply_left_and_the_program_then_changed_is_refused` in `tests/client/simulation/test_between_runs.py`.
