# A dead leaf failed a step, beside healthy links that were rated slow

A model saw it once, as seed 66006 of [a recorded run](../last-check.md) of 64 hosts on seven full cores. The same fabric passed on 20.

**No test,** since it takes that many real agents on too few cores, and has not been repeated. The wrong ratings before it have one: `test_agents_that_are_short_of_processor_time_get_no_healthy_link_rated_slow`.
