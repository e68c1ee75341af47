# A blind sender beat the bound

Found by a tester, a model that had written none of the code. With `no_relay`, `explain` showed one at 0.09 times the bound.

**Cause.** Its paths crossed hosts that must not relay.

**Fix.** Such a host's links are only ever a path's first.

**Test.** `test_blind_senders_go_round_a_host_that_must_not_relay`.
