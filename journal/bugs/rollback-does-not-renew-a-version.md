# A version was collected 8 s after a rollback to it

Found in [the last check](../last-check.md), by a model that had written none of the code, in a run with 2,220 submits.

**Cause.** The leader keeps 2,048 unused versions, and took their age from their first publication. The manual did not give that limit.

**Fix.** A plan records when it was last given to a job, and the manual gives the limit.

**Test.** `test_a_rollback_makes_an_old_version_the_last_to_be_collected`.
