# After a restore, a job that had reformed since the backup could not reform, even with every rank

Found by a model that [compared the promises with their first form](../eased-limits.md). An agent's restart since the backup had the same effect.

**Cause.** Ranks that came from a later generation than the record's were always told that there was no record.

**Fix.** If all the ranks that a launch began with come from one generation, none of them can be in a later one. The restored record takes that number, and they reform as usual.

**Still refused.** A launch that has lost a rank, or is under `run`, since others may have gone on. So is a reform that is asked to settle a subgroup's step, since an earlier verdict may have been lost.

**Cost.** The lost resumptions count as reforms, so `generation` can skip numbers, alike on every rank.

**Test.** `test_a_job_that_has_reformed_since_the_backup_reforms_with_every_rank`, and the last two in `tests/client/simulation/test_lost_records.py`.
