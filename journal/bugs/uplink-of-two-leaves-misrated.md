# With only two leaves, an uplink at 10% is rated wrongly

A model [saw it](../why.md) on links that were slowed 3,000 times: 25%, 50% or flapping. In simulation the controllers are told that it is dead, then whole, and once that it is at 39%.

**Cause.** Not traced. It showed on 6 of 6 runs with calls of 1 MiB or less, and on none of 3 with 4 MiB, so it seems to take few frames in a step.

**Fix.** Open. None was tried.

**Test.** `test_an_uplink_at_a_tenth_between_two_leaves_is_rated_so`, which is expected to fail.
