# A rollback to a carried version was refused, or landed on another cable

Found by a tester, a model that had written none of the code.

**Cause.** A carried or uploaded version did not say which topology it was for, so its cables were matched in one leap.

**Fix.** Each records that topology. [The pin's entry](pin-skips-topologies.md) has the tests.
