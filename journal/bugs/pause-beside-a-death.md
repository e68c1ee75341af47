# A short pause beside a death leaves a healthy host out for good

**Open.** Found by a tester, a model that had written none of the code.

**How it showed.** One host was paused for 12 s as another was killed. The reform went on without both.

**Cause.** After any failure, a reform waits only 2.5 s for a host that has fallen silent.

**Tried, and undone.** Outside `run`, the reform waited until that host had been silent for the group's `silence_s`. The test below and the tester's script then passed,
but `test_a_second_fault_after_a_hosts_death_has_no_20_s_of_its_own` failed. That test freezes a second host for good, and wants the rest to go on within seconds.
Until the pause ends the two cases look the same, so one of the two wishes must give way, and the older one was chosen on purpose. `run` takes the host back in any case.

**Test.** `test_a_short_pause_beside_a_death_leaves_out_only_the_dead` in `tests/client/simulation/test_who_goes_on.py`, which is expected to fail.
