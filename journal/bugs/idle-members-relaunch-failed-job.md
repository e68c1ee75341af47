# Idle former members started a failed job again

Found by a tester, a model that had written none of the code.

**How it showed.** They loaded its checkpoint and made steps.

**Cause.** Outsiders that stood for every rank could always form a generation.

**Fix.** At least one must be a new process.

**Test.** `test_former_members_do_not_start_a_failed_job_again` in `tests/client/simulation/test_custody.py`.
