# After a relay's death, the end of a step crawled

Gateway history 2078 showed it. The last 6% of a reduce-scatter moved at 0.04% a second, though the queues were empty.

**Cause.** Some resends had been put on a path through the dead relay, and waited for its window. The pump reported them on the path that they had last taken, which was
healthy, so nothing moved them. They left a window at a time, as each one before them timed out.

**Fix.** A waiting resend is reported on the path that it waits for. Of 1,462 other histories, none ended differently.

**Test.** `test_a_history_with_gateways_that_once_broke_a_promise[2078]` in `tests/simulation/test_histories.py`.
