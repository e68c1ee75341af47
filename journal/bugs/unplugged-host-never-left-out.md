# A job that passed messages reformed for ever with an unplugged host

Found by a tester, a model that had written none of the code. A ring of eight made no progress in 100 s.

**Cause.** A route's failure reached the group as an abort, which blamed no host.

**Fix.** Aborts carry the blame, through the group and from route to route. The reform also [tests who is
reachable](cut-off-host-admitted.md), since a route's two ends cannot tell which of them is at fault.

**Test.** `a_host_of_a_ring_is_unplugged` in `tests/client/simulation/test_messages.py`.
