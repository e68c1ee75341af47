# A rollback went back two submits, or to the wrong one of two

Found by a tester, which is a model. Both commands exited with 0.

**Cause.** A submit counted as a change only if it changed a schedule, and not if it changed the job's hosts or how many groups make a call.
And a version that two submits share stood for whichever of them the job had, so it could not undo a rollback from the second to the first.

**Fix.** The job's hosts, ranks, limits and counts of groups are compared too. The shared version is refused unless the job has its latest submit's groups.

**Test.** `test_a_rollback_undoes_a_submit_that_changed_no_schedule` and `test_a_version_that_two_submits_share_is_refused_once_the_job_is_back_on_the_first`.
