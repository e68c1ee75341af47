# Two short cuts that overlap fail a step if one is the root's

**Open.** Found in a recorded run by a tester, a model that had written none of the code. The root was cut off from 0 to 12 s, and a member from 11
to 23 s. At 20.1 s the member was called silent. Two pauses at those times cost only time. No fix has been tried.

**Cause,** inferred. A paused root leaves its own stall out of a member's silence, and one that is cut off does not.

**To try.** Leave out the time in which the root heard nobody, up to the 27 s that overlapping pauses may last.

**Test.** `test_two_short_cuts_that_overlap_cost_only_time_too` in `tests/simulation/test_one_deadline.py`, which is expected to fail.
