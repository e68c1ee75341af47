# With a long `timeout_s`, a host that took heartbeats but no data was reported late

**Open.** A tester, which is a model, found two forms. Both calls still end within their `timeout_s`, and 0.7.0 has both in part.

1. The sender was paused from 9 to 22 s, and the error came after 35 s, not 24. Probes begin only 12 s into a call, so they began after the pause, and a cut needs many of them.
2. Behind ECMP switches, one of two hosts dropped all UDP of over 450 bytes, and no error came in 50 s. From reading, `Cuts.among` forgets a peer's probes whenever one look finds no deaf frame, as just after a resend.

**Fix.** None was tried, as both were found at the end of the round.

**Test.** `test_a_host_that_frames_do_not_reach_is_reported_in_30_s_though_its_senders_pause` shows the first, and is expected to fail. The second has not been reproduced in a simulation.
