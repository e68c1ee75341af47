# Behind ECMP, a drained uplink kept its full share

Found by a tester, a model that had written none of the code. On 8 hosts and 8 spines it did so for 40 to 50 s.

**Cause.** Frames left by blind connections until nearly all routes were known both ways. Among `n` paths that takes `n * n` probes for each route.

**Fix.** While a link must be spared, each blind connection that could cross it moves to a port that was traced round it. Nearly any port will do.
It moves only once the new connection is answered, so a firewall or a dead link elsewhere costs no step.

**Measured.** On that testbed, from the interfaces' counters, the cable carried 0.24 of another uplink's bytes in the first 10 s, and 0.02 to 0.03 from then on.

**Limits.** Acknowledgements [left it only with a later fix](acknowledgements-cross-drain.md). Where no route can be learned, nothing can be spared.

**Test.** `test_frames_leave_a_drained_uplink_long_before_routes_are_known`.
