# Ranks under `run` kept trying after `revoke`

Found by a tester, a model that had written none of the code. They were still running after 60 s.

**Cause.** `run` took every refusal by its agent for a passing one.

**Fix.** That of a revoked grant is final.

**Test.** `test_a_rank_under_run_ends_once_its_grant_is_revoked`.
