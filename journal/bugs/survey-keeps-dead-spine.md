# `survey` kept a dead switch's cables

Found by a tester, a model that had written none of the code. A note named the switch, but its cables were no differences.

**Cause.** A cable counted as missing only if it was the one unseen cable of a route, and a route through a dead switch has two.

**Fix.** Those of its cables that flows tried are missing.

**Failed try.** That alone ended the tracing a pass earlier, and too few flows then showed that switches shared a seed. A dead switch now asks for a second pass.

**Test.** `test_a_dead_switch_s_cables_are_left_out`.
