# Two pauses of 12 s that are under a second apart fail a step

Models saw it once, and that host was left out. In simulation 8 of 18 such stories fail, most with a gap of under 0.1 s.

**Cause.** With so short a gap, the host is called silent after 20 s. With 0.6 s in a long step it is heard, but the error says that no data got through for 24 s.

**Fix.** Open. None was tried.

**Test.** `test_two_pauses_of_12_s_that_are_under_a_second_apart_cost_only_time`, which is expected to fail. It has the gap of 0.6 s.

**Expected** under [one deadline](../one-deadline.md), and not wholly mended: with an ample `timeout_s` the call finishes on 23 of 24 courses. At the default it fails inside its deadline.
