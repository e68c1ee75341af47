# `schedule collect --keep N` deleted a quiet job's previous version

Suspected by a tester, which is a model, and shown by another model in a test. `schedule rollback JOB` was then refused. No rollback was partial, since one needs every group's version.

**Cause.** The N newest unused versions were counted over all jobs, so one job's submits pushed out another's way back. The manual advises that command for making room.

**Fix.** With `--keep` and no named version, every job's previous versions stay. Naming one, or collecting with no `--keep`, still deletes it.

**Test.** `test_making_room_spares_each_jobs_previous_version`.

**Cost.** Up to one more answer is kept for each job.
