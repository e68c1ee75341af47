# A step fails as too slow when agents are short of processor time

**Open.** Found by the models that ran the benchmarks, with 256 and 1,000 agents on one machine.

**Cause.** A step that is set to take over 20 times its plan fails, and the root sees only progress. In the simulator, agents that need 0.15 s for each packet
finish a step of 1 s in 29 s, and at 0.2 s it fails after 24 s.

**Why it is not fixed.** Nothing tells the root that processors are the limit, and not links. Each agent would have to measure how long its threads wait
for one, and report that. This has not been tried.

**Test.** `test_with_time_for_it_such_a_step_is_left_to_finish` in `tests/simulation/test_healing.py`, which is expected to fail.

**Expected** under [one deadline](../one-deadline.md), and not mended: the error comes inside the call's deadline, which `test_a_step_whose_agents_are_short_of_processor_time_fails_in_time` asserts.
With an ample `timeout_s` the step still fails after 24 s: answers wait behind the frames while probes return at once, which looks like a cut.
