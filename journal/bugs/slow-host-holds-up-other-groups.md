# A slow host held up short calls between healthy hosts

Found by a tester, a model that had written none of the code. The [fix for short calls' collapse](short-calls-collapse.md) had caused it, and no release had it.

**How it showed.** With one host's port at 2%, a healthy pair's call of 0.05 s took 2.4 to 4.7 s.

**Cause.** All of a job's brief steps shared one window on each host, which the slow peer shrank and filled.

**Fix.** Only groups with the same hosts share a window.

**Cost.** Short calls among many different sets of hosts send more repeats than with one window.

**Test.** `test_a_slow_peer_does_not_hold_up_short_calls_that_lack_it` in `tests/simulated/test_many_groups.py`.
