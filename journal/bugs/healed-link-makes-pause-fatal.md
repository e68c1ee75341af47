# A trouble that is over makes a later pause fail the call

**Open.** Found by a tester, a model that had written none of the code. A port was slow for 13 s of an all-reduce's first step, and healed.
A pause of 11.5 s in the second step then failed the call at 26 s. A restart in place of the slow port does the same. 0.3.0 was right. No
fix has been tried.

**Cause.** `_backdate` in `protocol/agree/carried.py` dates any trouble that begins soon after a step moves again from the call's start.
Bytes that moved at full speed in between do not end the old one.

**Test.** `test_a_restart_that_is_over_does_not_make_a_later_pause_fatal` in `tests/simulation/test_one_deadline.py`, which is expected to
fail.
