# A large launch that had called only in subgroups needed a controller

Found by a tester, a model that had written none of the code. With none, a short call in a new subgroup failed after 28 s.

**Cause.** A group of over 64 hosts asked for its direct schedule only after a call of its own.

**Fix.** It also asks after 3 s, unless a call of its own is waiting for a plan.

**Test.** `test_a_large_launch_that_has_not_called_gets_its_direct_schedule`.
