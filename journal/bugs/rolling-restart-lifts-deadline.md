# During a rolling restart a call has no deadline

**Open.** Found by a tester, a model that had written none of the code. With agents restarted 2 to 4 s apart, a slowed step failed after 63
to 82 s, and a rank was called late after 65 to 73 s. 0.3.0 has it too. No fix has been tried.

**Cause.** Each generation grants a fresh grace (`protocol/agree/watch.py`, `carried.py`, `client/resuming.py`), and nothing bounds their
sum.

**Test.** `test_a_rolling_restart_does_not_put_off_the_arrival_timeout` in `tests/simulation/test_one_deadline.py`, which is expected to
fail.
