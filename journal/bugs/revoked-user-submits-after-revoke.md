# A request that had begun outlived its grant

**Found by.** A model tester.

**How it showed.** A user's submit sent its body slowly. `revoke` succeeded meanwhile. The submit then got 200, replaced the workload and dropped the administrator's pin.

**Cause.** The grant was checked only before the body was read.

**Fix.** `Change.once`, which every change passes, checks it again. A join is not such a change and had the same gap, so it checks again after its body.

**Test.** `test_a_request_that_began_before_a_revocation_does_nothing_after_it`.
