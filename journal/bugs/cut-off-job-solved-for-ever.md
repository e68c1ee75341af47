# A job that was cut off was solved without end

Found by a tester, a model that had written none of the code. It needed a relay whose agent was not running. The leader made 68 solves in 25 s, and took none.

**Cause.** A job that is cut off keeps its plan, whatever the links' state. That rule also passed over the solve that a rough plan, or a fallback, had asked for.

**Fix.** A fresh solve is always considered.

**Test.** `test_a_job_that_waits_for_a_silent_relay_takes_a_better_schedule_and_then_rests` in `tests/control/test_drains.py`.
