# After an upgrade and the same submit, a rollback stayed where it was

**Found by** a tester, which is a model, in [the fix before it](rollback-skips-a-submit.md).

**How it showed.** Release 0.5.0 got two submits of a job with groups. After the upgrade the second was sent again. `schedule rollback JOB` then pinned that same version, with no error.

**Cause.** A migrated job has no counts of like groups, and a guessed list of hosts. The real ones differed, which counted as a change and replaced the job's previous answer.

**Fix.** The first submit after the upgrade is not a step to roll back, if it changes no schedule. That was [narrowed later](upgraded-rollback-skips-submit.md).

**Test.** `test_the_same_submit_after_the_upgrade_is_no_change_to_roll_back`.
