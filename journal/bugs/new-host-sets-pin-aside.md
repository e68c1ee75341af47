# One more host took a pinned job off its schedule

Found by a tester, a model that had written none of the code. On 16 racks with two slow uplinks, the pin was set aside as "not one that the fabric offers".

**Cause.** Which detours the switches offer follows from the numbers of nodes and links, and a new host shifts them.

**Fix.** A send whose route has gone keeps its ports, and takes the offered path with most room, over links that the schedule uses anyway where it can.
The timetable is slowed until the verifier takes it.

**Not chosen.** A table of routes that does not depend on numbers. Stored schedules and installed routes rest on the present one.

**Wrong guess.** I had first written this off as no bug, since no frame could take the old route.

**Cost.** Such a pin is no longer exactly the operator's, and may be slower.

**Test.** The first two in `tests/control/test_rollback.py`.
