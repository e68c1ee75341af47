# Where switches ignore ports, a reform beside a dead spine can leave out a healthy host

A model found it [in simulation](../suspects.md#scouts). It still shows under 8 of 1,740 hashes.

**Cause.** The search for a way to the anchor is random, and has 4 s. Whether those 8 had a way at all was not checked.

**Fix.** Open. None was tried.

**Test.** `test_a_reform_beside_a_dead_spine_leaves_out_no_host_under_any_hash`, which is expected to fail.
