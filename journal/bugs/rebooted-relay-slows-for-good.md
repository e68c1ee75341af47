# After a relay's reboot, steps through it took ten times as long

Found by a tester, a model that had written none of the code. Healthy links were called slow, and stayed so.

**Cause.** A frame's queueing is its delay above the least, across two clocks. A reboot moves one clock, and the least followed only as fast as
clocks drift. A rebooted receiver had the same flaw.

**Fix.** No part of a round trip is longer than the whole. A delay that passes it by 0.1 s starts that host's least afresh. A smaller jump still fades
only by drift, within 20 minutes.

**Test.** `tests/pump/test_clocks.py`.
