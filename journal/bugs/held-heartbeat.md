# A heartbeat that a paused relay held dates a fault late (partly open)

Found by a simulated story. Of 400 more on a line of four hosts, with paused relays and a lost root, 4 failed after 30.1 to 31.9 s.

**Cause.** A host that read a heartbeat after a pause of its own took the way to be as quick as before, though its pings had gone unanswered before it paused.

**Fix.** It does so only if the peer was not in doubt when the heartbeat came. That mends two of the four.

**Open.** In the others a rank freezes, a relay pauses before anybody has noticed, and the root is lost. A waking member allows 28.75 s from the pause, so that pauses may last 27 s in all, and the freeze came up to 2 s sooner.
A short call's own timer covers this. For a long one, only a shorter allowance for pauses would.

**Tests.** `test_a_heartbeat_that_a_paused_relay_held_dates_no_fault_late`, and `test_nor_does_a_relay_that_pauses_just_after_a_rank_has_frozen`, which is expected to fail.

**Closed** by [one deadline](../one-deadline.md): no error comes after a call's timeout.
