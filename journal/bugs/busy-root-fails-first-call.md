# A first call fails if its root is short of processor time

Models [saw it](../last-check-scripts.md) with 768 agents on five cores. The simulator shows it with 32 hosts, whose agents are charged 1.25 ms for each callback.

**Cause.** The root falls behind what it is sent, and says that it was cut off for 20 s. That error came after 31 to 99 s.

**Fix.** Open. None was tried.

**Test.** `test_a_first_call_finishes_though_its_agents_are_short_of_processor_time`, which is expected to fail.
