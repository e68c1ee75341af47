# On a thin link, a host that cannot send large packets gets its peer blamed

A model noted it with [an earlier fix](small-packets-only.md). In a simulated all-to-all of four hosts, it shows on links of 3 to 33 KB a second.

**Cause.** The full packets that would show the sender's fault do not fit in the time.

**Fix.** Open. None was tried.

**Test.** `test_a_host_that_cannot_send_large_packets_is_blamed_on_a_link_of_5_kb_a_second`, which is expected to fail.
