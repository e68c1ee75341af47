# With `rejoin_timeout_s=0`, a healthy job's spare gave up

A tester, a model, suspected it from reading the code.

**How it showed.** In a simulation, the spare raised at the end of its first try to join.

**Cause.** Its time was over as soon as the last sign of life had been noted.

**Fix.** The time is never over after a try that ended with a sign of life.

**Cost.** None.

**Test.** `test_a_spare_with_no_time_to_rejoin_stays_while_its_job_lives` in `tests/client/simulation/test_idle_spares.py`.
