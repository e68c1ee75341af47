# Under `run`, an error blamed a healthy rank

Found by a tester, a model that had written none of the code.

**How it showed.** A freeze that a subgroup noticed first reached the other ranks as `aborted`, with a healthy host in `hosts`.

**Cause.** `run` aborted the group with only the error's text.

**Fix.** An abort can carry a cause, and `run` passes on that of the error.

**Test.** `test_run_passes_on_the_cause_of_a_subgroups_failure` in `tests/recovery/test_causes.py`.
