# Two tests of the testbed's rates failed on a saturated machine

A model found it, in a full run and in one on two cores. Other work filled every core of a virtual machine that lost about 3% of its time to its host.

**How it showed.** `test_tcp_gets_each_link_s_rate_less_headers` measured 93% of a rate, and `test_rate_delay_and_queue_depth_are_true` 78% and 88%.
With half of the load, both passed three runs of three.

**Likely cause.** A shaper that is not run for a while does not catch up, and each test judged one transfer of under a second. This was not traced.

**Fix.** Each takes the best of three transfers, within the same bounds. A shaper that is too fast or too slow still fails. Neither is a fault test.

**Again.** The first test then measured 88% in a whole run, beside seven other testbeds, and passed three times alone. So `./run test` now runs that file by itself, after the other tests of clusters. Its bounds are unchanged.
The longest simulated history runs by itself too. It needs 265 s of a core, and passed pytest's 600 s on a shared one. Its seeds and its limit are unchanged.
