# Two pauses that overlapped failed a step

Found by a tester, a model that had written none of the code. A member paused from 0 to 14 s and the root from 13 to 27 s, and ranks gave up at 26 s.

**Cause.** Only the root can deny a trouble, and members left 4 s of slack for dates that might be late.

**Fix.** A trouble now carries how late its date can be, so members wait until 28.75 s after the earliest that it can have begun, and clients 29.25 s.
An agent that stood still waits that long too, and so does a root whose step a pause has held up.

**What is left.** Pauses that overlap for over 27 s in all can still fail a step. Until the second ends, a member cannot tell them from two hosts that
are gone, and must report those within 30 s. **Costs.** When the root is lost second, errors come up to 2.75 s later than before.

**No rule keeps both promises.** Let a link drop one host's frames from 0 s, and let the same two pauses hide that. Every other host sees the same until the second
ends, and only frames that are sent after that tell the cases apart. With pauses of 14.9 s that leaves 0.3 s to find out and tell every rank.

**Tests.** `test_two_pauses_that_overlap_cost_only_time` and `test_they_may_last_27_seconds_in_all` in `tests/simulation/test_one_deadline.py`.
