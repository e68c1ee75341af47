# Tests that were expected to fail would have hidden a wrong shard

Found by a model, by reading the tests of `run`.

**Cause.** Their marks took any failure, and the random story stopped at its first seed.

**Fix.** Where the open bug is an error, the mark takes only that error. `tests/client/simulation/refusals.py` raises it only if every member has ended with it, so a wrong shard or a hang fails the suite.

No case had a wrong shard. One seemed to wait for ever: it waits for a frozen holder until `rejoin_timeout_s`, and then raises.
