# A healed link stayed on the list of slow ones

Found by the simulator, when longer messages changed the timing of two seeds. The earlier release failed 1 of 60 seeds that no test used.

**Cause.** There were two. A slow link whose frames wait in other queues can be cleared only by a probe, and one that was used to 82% was never
probed. And a link that had just come back was measured while its connections were still backed off, and so was rated slow.

**Fix.** Such a link is probed once it is half used. A shallow link that comes back is not found slow within TCP's first timeout.

**Failed try.** The same grace for deep links kept a port at 3% from being named, since it is often taken for dead.

**Test.** `test_a_bad_uplink_is_named_and_avoided_until_it_heals` in `tests/simulated/test_scenarios.py`, unchanged.
