# `survey` misread two sites of one rack each

**How it showed.** In the survey's model of a fabric, it called both long cables missing, and found 18 cables where there are 12.

**Cause.** Between just two leaves, nothing ties a switch's one direction to its other. Those halves were paired for a single spine, but not for two in a row.

**Fix.** Whole rows of halves are paired.

**Test.** `test_from_scratch_only_the_long_cables_are_long[1]`.
