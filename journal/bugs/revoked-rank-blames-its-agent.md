# A revoked rank was told that its agent had died

Found by a tester, which is a model, in four launches of four. Release 0.5.0 has it too. The grant was revoked while the other host was paused for 3 s.
The rank raised `OutcomeUnknown`, and said that its agent had died. The agent lived, the launch ended as it should, and the peer's error named the revocation.

**Cause, from reading.** The agent drops a client that holds a step without giving it the reason, and a client with no reason assumes a death.

**Not fixed.** The agent could send the reason as its last words. But a client takes those for a restart when it decides how to end, so that changes more than the words. It was not tried.

**Test.** `test_a_rank_that_waits_for_a_verdict_is_told_of_its_revocation` is expected to fail. It pauses the root before the other rank starts a barrier, so the revocation is sure to arrive between that rank's vote and the verdict.

**Closed in 0.7.** An agent that drops a member for any refusal sends the reason as its last words. The test passes.
