# A submitted job's short call needed a controller

Found by a tester, a model that had written none of the code. With none, it waited 5 s and was labelled a fallback.

**Cause.** In a submitted job no call counted as short, since the job's own schedule might serve it.

**Fix.** A short call waits 1 s for a controller to speak of it, and then runs on the direct schedule. Running at once would skip a pinned schedule.

**Test.** `test_a_short_call_of_a_submitted_job_needs_no_controller` in `tests/simulation/test_real_counts.py`.
