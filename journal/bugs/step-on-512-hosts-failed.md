# A healthy step on 512 simulated hosts failed after 25 s, once

A model reported it.

**Cause.** Unknown. Neither its seed nor its error is in the journal.

**No test.** One step of that size takes the simulator minutes, and there is no failing run to make smaller.
