# A spared step that slows again fails minutes later (open)

Found by a model that was fixing another bug. Of 60 simulated steps that slowed harmlessly and then met a second fault of a link, 16 failed over 30 s after it, one after 390 s.

**Cause.** A spared step had eight times its limit, whatever happened next.

**A fix that was undone.** If it had been set to keep its limit, its rate halved, and it no longer was, it got a new date and was judged like a new step. With the changes to [probes](cut-hidden-by-crawling-step.md), 6 of 100 were late.
But that made [the error of a single fault late](slow-sender-is-spared.md). A tester, also a model, found on real agents that a second slowing still failed after 31 to 56 s in 11 runs of 12, and that a dip of 18 s failed a step inside its limit in 2 of 14.

**Open.** A step that slows again goes on past its limit, and fails late if it is set to pass eight times that. If the first step of a call hardly needs the port that slows, the step's rate does not show it. The second step then runs into it, and fails 23 s later.
A port at 1 or 2% also loses so many reports that the fall can be missed. A shorter limit for all spared steps was not tried, since [an earlier trial](../silent-peers.md#slow-steps-that-failed-late) shows late errors either way.

**Tests.** One case of `test_a_port_that_slows_again_fails_a_spared_step_in_time`, and the last of `tests/simulation/test_second_faults.py`, are expected to fail.
