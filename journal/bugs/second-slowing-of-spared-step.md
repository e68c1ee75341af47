# A spared step that slows again fails minutes later (partly open)

Found by a model that was fixing another bug. Of 60 simulated steps that slowed harmlessly and then met a second fault of a link, 16 failed over 30 s after it, one after 390 s.

**Cause.** A spared step had eight times its limit, whatever happened next.

**Fix.** If it was set to keep its limit, its rate halves, and it no longer is, it gets a new date and is judged like a new step. With the changes to [probes](cut-hidden-by-crawling-step.md), 6 of 100 were late.

**Open.** If the first step of a call hardly needs the port that slows, the step's rate does not show it. The second step then runs into it, and fails 23 s later.
A port at 1 or 2% also loses so many reports that the fall can be missed. A shorter limit for all spared steps was not tried, since [an earlier trial](../silent-peers.md#slow-steps-that-failed-late) shows late errors either way.

**Tests.** `test_a_port_that_slows_again_gives_a_spared_step_a_new_date`, and the last of `tests/simulation/test_second_faults.py`, which is expected to fail.
