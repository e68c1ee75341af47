# A short pause beside a death left a healthy host out for good

Found by a tester, a model that had written none of the code.

**How it showed.** One host was paused for 12 s as another was killed. The reform went on without both.

**Cause.** After any failure, a reform waited only 2.5 s for a host that had fallen silent.

**Fix.** Outside `run`, it waits until that host has been silent for the group's `silence_s`. `run` takes such a host back, so it does not wait.

**Cost.** Outside `run`, a reform after a crash and a loss of power at the same moment takes up to `silence_s`, and not 2.5 s.

**Test.** `test_a_short_pause_beside_a_death_leaves_out_only_the_dead` in `tests/client/simulation/test_who_goes_on.py`.
