# The test of `why` on a slow link asserted no rate

A model that read the tests of 0.3.0 found it. `test_a_slow_link_is_named_with_its_rate` had also once failed in CI.

**The failure.** Its output is lost. It fits the fault that [a link's rate](../link-rates.md#a-slow-port-in-a-small-group) describes, in which
`why` named a healthy port in one run of seven, and which was mended before 0.3.0. We could not make it fail again.

**The rate.** On loaded cores, eight readings of `why` gave 18 to 21% for a port at 20%. `status` gave 19 to 21%, but once 50% for one direction,
which later steps corrected. So the test keeps its assertions, and then requires `status` to come within 15 to 25% in at most 20 more steps.
