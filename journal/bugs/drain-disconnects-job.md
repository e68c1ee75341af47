# A drain that disconnected a job was accepted

Found by a tester, a model that had written none of the code. The only other way was through a host that may not relay, or has no buffer.

**Cause.** The check went by the job's claim, which let every host relay.

**Fix.** The claim knows which hosts can relay, and which routes the switches offer.

**Test.** `test_a_drain_may_not_leave_only_a_host_that_cannot_relay` in `tests/control/test_fitting.py`.
