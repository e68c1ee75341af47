# A revoked rank was told that its agent had died

Found by a tester, which is a model, in four launches of four. Release 0.5.0 has it too. The grant was revoked while the other host was paused for 3 s.
The rank raised `OutcomeUnknown`, and said that its agent had died. The agent lived, the launch ended as it should, and the peer's error named the revocation.

**Cause, from reading.** The agent drops a client that holds a step without giving it the reason, and a client with no reason assumes a death.

**Not fixed.** The agent could send the reason as its last words. But a client takes those for a restart when it decides how to end, so that changes more than the words. It was not tried.

**No test** has been written. The revocation must arrive between a step's result and its verdict, which the tester's pause makes likely but not sure.
