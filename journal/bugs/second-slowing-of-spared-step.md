# A spared step that slows again fails minutes later (partly open)

Found by a model that was fixing another bug. Of 60 simulated steps that slowed harmlessly and then met a second fault of a link, 16 failed over 30 s after it, one after 390 s.

**Cause.** A spared step had eight times its limit, whatever happened next.

**A fix that was undone.** If it had been set to keep its limit, its rate halved, and it no longer was, it got a new date and was judged like a new step. With the changes to [probes](cut-hidden-by-crawling-step.md), 6 of 100 were late.
But that made [the error of a single fault late](slow-sender-is-spared.md). A tester, also a model, found on real agents that a second slowing still failed after 31 to 56 s in 11 runs of 12, and that a dip of 18 s failed a step inside its limit in 2 of 14.

**Fix.** The root follows the host that has most left, since the end of the healthy traffic does not change that host's rate (`agree/relapse.py`). If it has crawled for 16 s,
then falls below half of that rate, and would pass the limit by a fifth, the call fails 24 s after the fall. Some link must be named as slow, so that busy hosts alone do not count.

| 40 simulated calls whose port slowed twice | Before | After |
|---|---|---|
| Failed within 30 s of a slowing | 14 | 30 |
| Failed later | 12 | 8 |
| Passed their limits with no error | 13 | 1 |

Of 90 with one slowing, none ended otherwise than before. On real agents, an all-reduce failed 22 s after its second slowing, where it had taken 34 s. Two slowed calls finished, one of them with a pause of 14.5 s.

**A first form** followed that host through both steps of a call, and left only 4 of those late. But it took the slow start of a second step for a fall, and failed calls 54 and 179 s after their only fault.

**Cost.** A further dip that passes looks the same until the step moves again, and the 30 s win. Of 26 simulated calls that had outlasted a dip to 2% for 8 to 18 s, 2 now fail.
A simulated queue prolongs each dip by some seconds.

**Open.** If the first step of a call hardly needs the second port that slows, no rate shows it. The next step then runs into it, and fails 23 s later. A fall is missed too if it is by less than half, or comes near a step's end or in its first 16 s.

**Tests.** `test_a_port_that_slows_again_fails_a_spared_step_in_time` and those after it. `test_a_port_that_slows_again_between_two_steps_fails_the_call_in_time` and `test_a_port_that_all_but_stops_late_in_a_slow_first_step_fails_the_call_in_time` are expected to fail.

**Closed** by [one deadline](../one-deadline.md): no error comes after a call's timeout.
