# A repeated call entered the next run

Found by a tester, a model that had written none of the code.

**How it showed.** One rank repeated its call after an `OSError`, and later ran the first phase's `apply` in the second phase.

**Cause.** Since the fix for equal calls that exceptions end, a repeated call asks for the next run, and stays in its own only while the job does.

**Fix.** The controllers and the process compare its exception's class and step with how the run ended. If they differ, the call returns as a spare's does.

**Test.** `test_a_repeated_call_does_not_enter_the_next_phase` in `tests/client/simulation/test_missed_runs.py`.
