# With `silence_s=2`, a lost rack was reported after 7.1 s, once

A model saw it as seed 88002 of [a recorded run](../last-check.md), whose check allows 7.05 s.

**No test.** [That seed was run again](../slow-recoveries.md#seed-88002-again), and its errors came within 3.1 s.
