# A cut-off minority threw out a busy majority

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** One host was cut off while five wrote a checkpoint for 40 s. With `min_size=1` it went on alone.

**Cause.** The five had heard of no failure, so nothing said that they were alive.

**Fix.** Those who come and are not over half of the ranks wait for all that the heartbeats list, whomever they blame.

**Test.** `the_smaller_side_comes_first` in `tests/client/simulation/test_programs.py`, which also catches the bug when it is
planted again.
