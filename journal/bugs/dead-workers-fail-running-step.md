# A running group's call failed while the planner's workers were being killed

Found by a tester, a model that had written none of the code. With the whole controller dead, the same call ran on a borrowed schedule.

**Cause.** A fallback whose worker died counted as a refusal, and a root fails a refused call at once.

**Fix.** The root is told of no error, so it borrows a schedule or waits, and the solve is tried again every 3 s.

**Cost.** A call that kills every worker, and has nothing to borrow, fails after 28 s and not at once. `job show` names the cause.

**Test.** `test_dying_workers_only_delay_a_running_group_and_an_accepted_request` in `tests/control/test_whole_jobs.py`.
