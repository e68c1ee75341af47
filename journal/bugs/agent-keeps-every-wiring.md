# An agent kept every wiring

Found by a tester, a model that had written none of the code. An idle agent among 256 hosts grew by 0.7 MiB at each recabling.

**Cause.** The directory kept each fabric for good, and the protocol dropped old ones only when a group gave up a schedule.

**Fix.** The directory refers to them weakly. A new wiring drops those that no schedule needs, but for the one before it.

**Test.** `test_an_idle_agent_keeps_no_more_than_two_wirings` in `tests/agent/test_lanes.py`.
