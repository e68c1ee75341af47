# A reduce-scatter of the submitted size skipped its job's schedule

Found by a tester, a model that had written none of the code. It ran another schedule, over an avoided cable.

**Cause.** The job's size was compared with the call's, rounded up and widened. Other schedules knew nothing of the job's limits.

**Fix.** A key carries the range of calls that it stands for, and takes the job's schedule if any of them fits. Larger sums run in passes. Dispatches
were rounded likewise. Every other demand gets the job's `avoid_links` and `no_relay`, and a new group on the job's hosts asks before it runs a short
call.

**Cost.** A call up to twice as far from the job's size may take its schedule, in place of one of its own.

**Test.** `test_calls_within_a_factor_of_two_take_the_jobs_schedule` in `tests/control/test_fitting.py`.
