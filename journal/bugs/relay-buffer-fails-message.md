# A small relay buffer fails a healthy message

Found by a tester, a model. 64 MiB through a relay with a buffer of 256 KiB, on long links, failed after 25 s as "planned for 1.4 s". It needs two minutes.

**Cause.** The planned time of a call with counts came from its links' loads. A relay passes only one credit in each round trip.

**Fix.** With its load, each host tells the root how long its frames need at that rate (`Dealer.relayed_s`). The planned time is at least the longest of those.

**Test.** `test_a_call_with_counts_has_the_time_that_a_small_relay_buffer_needs` in `tests/simulation/test_shared_links.py`.
