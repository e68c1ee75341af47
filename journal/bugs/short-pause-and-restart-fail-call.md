# A pause and a restart failed a call that waited for a late rank

Found by a tester, a model that had written none of the code. Both were over after 9 s, and the call failed at 27 s.

**Cause.** The client kept the pause's deadline until a step committed.

**Fix.** It keeps it until the next agent says that all is well.

**Costs.** A group that is in trouble must resume within 25 s of its start, not 27.5, to leave time for that word.

**Test.** `test_a_pause_that_is_over_is_no_deadline_after_a_restart` in `tests/simulation/test_one_deadline.py`.
