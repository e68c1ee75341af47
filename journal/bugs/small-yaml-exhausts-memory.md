# A short topology ran out of memory before its limit

Found by a tester, a model that had written none of the code. Leads of the same kind were 300 overrides of a full mesh, and a formula with a huge result.

**Cause.** All variables were expanded before the rounds were counted, and overrides and numbers had no limit.

**Fix.** Rounds are counted as they grow, overrides are counted together, and a number has at most 20 digits.

**Test.** `tests/model/test_short_form_limits.py`.
