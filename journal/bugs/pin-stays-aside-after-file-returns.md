# A pin stayed out of force after its file had come back

Found by a tester, a model that had written none of the code. `status` gave no reason, and a `job show` put the pin back.

**Cause.** The leader judged a job again when a file was lost, but not when one was found.

**Fix.** It does both.

**Test.** `test_a_pin_returns_with_its_file` in `tests/control/test_whole_jobs.py`.
