# After a restore, `revoke` missed a grant

Found by a tester, a model that had written none of the code. An earlier revocation had been numbered by a clock that was an hour ahead, and the grant after it took the next number.

**Cause.** The restore lost that number, so the new revocation took a lower one from the clock.

**Fix.** The leader has the number back, from [the agents or the command's folder](restore-revives-grant-revoked-elsewhere.md), before it revokes.

**Test.** `tests/control/test_lost_revocations.py` shows that both tell it.
