# A receive from any rank failed 41 s after its sender froze, if that was then killed

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** The only sender was frozen, and killed 16 s later.

**Cause.** After a rank's exit, such a receive waits 25 s for another to answer. That ran from the news of the exit.

**Fix.** It runs from the start of the trouble that the route already knew of, in a step or in a resumption. The error came after 24.8 s.
A receive that begins after the news still has its own 25 s, since the others may well go on sending.

**Test.** `test_a_receive_from_any_rank_dates_an_exit_from_the_silence_before_it` in `tests/client/simulation/test_resuming.py`.
