# A refused submit with groups was reported as done

Found by a tester, a model that had written none of the code. The command tried again after a restart of the controller, and printed a version.

**Cause.** Its receipt held only the first group's digest, which the job had had before.

**Fix.** The receipt holds the whole request's digest and its time. The job's record says which request its answer is to.

**Test.** `test_a_further_try_of_a_refused_submit_is_refused` in `tests/control/test_whole_jobs.py`.
