# A restart gave a slowed step a new 30 s

Found by a tester, a model that had written none of the code. The error came 39 s after the port slowed.

**Cause.** The client kept a deadline only for a trouble of over 5 s, and the next generation had no history.

**Fix.** The client tells the next agent since when the call has been unwatched, and whether its step was moving. If the step then trickles from its
start, the trouble has that date (`agree/carried.py`).

**Wrong guesses.** Letting every restart's unwatched time add up failed a rolling upgrade under a late rank, so hearing all hosts ends it.

**Test.** `test_a_restart_does_not_give_a_slowed_step_more_time` in `tests/simulation/test_one_deadline.py`.
