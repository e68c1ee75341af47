# A record that goes by the clock ends a job at a resume

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A program evaluated every 8 s into a named dict. A kill just after an evaluation ended all ranks with `StateError`.

**Cause.** Both resumed workers were too young to evaluate, so they agreed with each other, which was taken for proof of unnamed state.

**Fix.** If the loop's code compares a clock's reading or formats the date, a difference in a named dict or list only warns. All other names are still checked. The first form excused any loop that read a clock. A checker, a model, showed that this let an unnamed count spoil a named list in a loop that merely stored the time.

**Cost.** In such a loop, unnamed state that shows only in a dict or a list brings a warning and no error, where 0.7.0 stopped the job. That is open: the results alone cannot tell it from a record that goes by the clock.

**Test.** `test_chance_or_the_clock_alone_only_brings_a_warning` in `tests/torch_backend/job/test_effects.py`. `test_a_loop_that_tests_a_clock_hides_no_unnamed_state` in `tests/torch_backend/job/test_programs.py` is expected to fail.
