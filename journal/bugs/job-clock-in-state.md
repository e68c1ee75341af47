# A record that goes by the clock ends a job at a resume

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A program evaluated every 8 s into a named dict. A kill just after an evaluation ended all ranks with `StateError`.

**Cause.** Both resumed workers were too young to evaluate, so they agreed with each other, which was taken for proof of unnamed state.

**Fix.** If the loop's code reads a clock, a difference in a named dict or list only warns. All other names are still checked.

**Cost.** In such a loop, unnamed state that shows only in a dict or a list brings a warning and no error.

**Test.** `test_chance_or_the_clock_alone_only_brings_a_warning` in `tests/torch_backend/job/test_effects.py`.
