# `place` chose hosts that no schedule joins

Found by a tester, a model that had written none of the code. Their only relay had a buffer of 0.

**Cause.** A placement was judged with `no_relay`, but not with the buffers.

**Fix.** A host with no room counts as one that must not relay.

**Test.** `test_hosts_that_only_a_relay_with_no_buffer_joins_are_not_proposed`.
