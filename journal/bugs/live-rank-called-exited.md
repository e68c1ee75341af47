# A live rank is called exited if the leader is slow during its agent's restart

**Open.** Found by a tester, a model that had written none of the code. The false exit then fails further restarts for 30 s. 0.3.0 was
right. No fix has been tried.

**Cause.** The fix for [a restarting host's kill](kill-of-restarting-host.md) takes a closed connection and 2.5 s of silence for an exit. A
live client closes it whenever a request takes over 1 s, and hearing the rank again does not take the exit back
(`control/groups/deaths.py`).

**Test.** `test_a_rank_that_is_heard_again_has_not_exited` in `tests/control/test_deaths.py`, which is expected to fail.
