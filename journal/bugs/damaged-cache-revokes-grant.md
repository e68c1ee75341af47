# One flipped bit in an agent's cache voided a good grant everywhere

Found by a tester, a model that had written none of the code. With the bit in a name, the leader refused that host's heartbeats instead.

**Cause.** The file of what an agent remembers had no checksum, and the leader merges the revocations in it.

**Fix.** The file has a checksum. A damaged one counts as [lost](forgetful-agents-go-on-twice.md), and the next heartbeat's answer replaces it.

**Test.** `test_a_file_with_any_bit_flipped_counts_as_lost`.
