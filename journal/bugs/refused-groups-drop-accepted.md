# A refused submit took an accepted one with it

Found by a tester, a model that had written none of the code. Both had the same first group, and the whole job vanished.

**Cause.** Accepted requests were told apart by their first group. Reading showed that only the last four were kept, so four refusals lost one too.

**Fix.** They are compared whole, and none is dropped to make room. A job's 257th must wait.

**Test.** `test_an_accepted_request_outlives_later_ones_that_are_refused` in `tests/control/test_whole_jobs.py`.
