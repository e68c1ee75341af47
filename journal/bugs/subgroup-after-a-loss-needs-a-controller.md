# After a host's death, a new subgroup's short call needs a controller

**Open.** Found by a tester, a model that had written none of the code.

**How it showed.** A host died, and then the controller. The survivors' barrier in a new subgroup failed after 28 s, with no schedule.

**Cause.** A new group borrows the direct schedule of another group of its launch, but a group that a fault has ended offers none.

**Fix.** None yet.

**Test.** `test_nor_after_a_host_has_died` in `tests/simulation/test_direct_after_exit.py`, which is expected to fail.
