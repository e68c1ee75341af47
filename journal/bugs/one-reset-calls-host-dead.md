# One reset made a live host dead

Found by a tester, a model that had written none of the code. A middlebox's reset of one new connection failed a healthy group.

**Cause.** Such a reset looks like a refusal, and one refusal was proof of a death.

**Fix.** A lane is dialled again until it has been refused four times in a row.

**Cost.** A stopped agent is reported 0.15 s and three round trips later.

**Test.** `test_a_stray_reset_is_no_death` in `tests/agent/test_refusals.py`.
