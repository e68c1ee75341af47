# A host that had lost its cache kept good grants out

Found by a tester, a model that had written none of the code. It came with [an earlier fix](count-of-hosts-ends-wait-early.md).

**How it shows.** Two of four hosts have agents. One machine loses its disk, with the only controller's store and its agent's cache. Both agents are heard again, but older grants are refused until the two other hosts are drained, as the error asks.

**Cause.** A host counts towards the lost history's number only once it has testified to that history. With no cache it cannot be told from a new host.

**Open.** No fix was tried. Undoing the earlier fix would serve a revoked grant once a new host starts, which is worse.

**Test.** `test_a_host_that_has_lost_its_cache_too_keeps_no_good_grant_out` in `tests/control/test_lost_revocations.py` is expected to fail.

**Closed in 0.7** by the [list of allowed grants](../grants.md), which has no notes and waits for no dead host. `tests/control/test_grants.py` has the case.
