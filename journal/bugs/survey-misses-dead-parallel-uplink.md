# `survey` missed a dead one of two parallel uplinks

Found by a tester, a model that had written none of the code. Behind ECMP, the file kept both at full rate.

**Cause.** With only one address heard, the pair was measured as one bundle. Too few flows crossed that for its low rate to be believed.

**Fix.** An address that the topology knows names its cable, however few are heard. Otherwise the survey follows more flows, until each bundle has enough.

**Failed try.** That passed in the model and not on real links, where some probes' answers hash onto the dead cable. One flow that could not be followed then vouched for
every cable that it might have taken. It now does so only beside a switch that never answered.

**Cost.** Up to three more passes of tracing where parallel cables cannot be told apart.

**Test.** `test_a_dead_one_of_two_parallel_uplinks_lowers_their_sum`.
